# A node that keeps being killed held a window for 50 s

Mended since: see [the bound for plain senders](../../decisions/closing/named-writers.md#the-bound-for-plain-senders).

**Found by** the simulation, on seed 27661 of the random run at `d23bc3d9`. The seed also fails with `81902d70` and `f09f4397`.

**How it showed.** Nine nodes ran windows of 100 ms in tiny passes. A link broke at 13 s, the coordinator was killed at 25 s, and from then on that node was killed every 1 to 3 s.
The window that fell due at 13 s closed at 63 s. About 140 of the 175 windows behind it were published in the next 27 s, and `MAKES_PROGRESS` failed at 90 s. Nothing was wrong, lost or late.

**Cause.** Printing the closer's state showed it waiting for retries all that time, though no client wrote after 30 s. Each absence of the node lasts until 6.25 s after its return, so they overlap,
and `Delays.lastArrival` lets one request meet each of them in turn. Such a chain ends only when its first absences are forgotten, after 10 s.
Twice the node also returned during a short outage of ingest. That counts as a delayed request for the first open window, and started the chain again.

The wait stayed within its bound of 85 s.

**On real nodes.** The outside check's `every_window:kill` kills one of five nodes every 4 s. With seed 11 and `--light`, windows were first shown up to 116 s after they were due at `3897b26a`, and 117 s at `85516dc5`,
which breaks the 90 s. Nothing was wrong, lost or late. I printed the closer's state in a further run, on a busy machine:

- For the first 40 s ingest was up, but for 5 s, and the window waited for a chain of absences. A restarted node accepts connections before it reports, so each absence adds 6.25 s, and the next begins after 4 s.
- Calls that were waiting in a killed node, and old batches, began the chain anew several times.
- Then nodes took longer to start than the time between kills. Ingest was down for 105 s in all, and the lag was 145 s.

The last tester (a model) ran the project's checker with 77 overlapping faults for 30 minutes at `7229221e`, on an overloaded machine. Of 370 windows, 21 came over 90 s after their end, and the worst lag was 156 s.
That included 54 s to recover from a kill of all nodes. No timely link was late.

**Tried: a request meets each node only once.** That limits a chain to 31 s on five nodes. The simulated window still took over 90 s, probably because nodes that return during an outage begin the chain anew.
On real nodes I stopped the run when a window was 94 s old, but ingest had been down for 78 s on an overloaded machine, so that shows little. The rule is also wrong, though no test caught it: a client may call a node again once its `/health` answers.

**Why no fix is safe.** While one node after another fails, some node is refusing or silent at nearly every moment. A client that does its part may meet each in turn, and no running node sees it.
`ChainedWaitsTest.aClientMayMeetOneFailure…` has one that gets through after 72 s. The cluster cannot tell that run from one without the client, so it must wait until the bound in both.
The bound counts only time in which ingest was up, and each kill takes about a second of that. So the 85 s of waiting and some 20 outages come to more than 90 s.
Only a shorter bound, or one that counts outages, would help, and either makes such a client late.

**Test.** `ChainedWaitsTest.aWindowIsPublishedWithin90Seconds…` is a known bug. Earlier scripts showed nothing because they killed only one node, whose port stayed closed until it reported.
