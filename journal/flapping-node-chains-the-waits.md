# A node that keeps being killed held a window for 50 s

**Found by** the simulation, on seed 27661 of the random run at `d23bc3d9`. The seed also fails with `81902d70` and `f09f4397`.

**How it showed.** Nine nodes ran windows of 100 ms in tiny passes. A link broke at 13 s, the coordinator was killed at 25 s, and from then on that node was killed every 1 to 3 s.
The window that fell due at 13 s closed at 63 s. About 140 of the 175 windows behind it were published in the next 27 s, and `MAKES_PROGRESS` failed at 90 s. Nothing was wrong, lost or late.

**Cause.** Printing the closer's state showed it waiting for retries all that time, though no client wrote after 30 s. Each absence of the node lasts until 6.25 s after its return, so they overlap,
and `Delays.lastArrival` lets one request meet each of them in turn. Such a chain ends only when its first absences are forgotten, after 10 s.
Twice the node also returned during a short outage of ingest. That counts as a delayed request for the first open window, and started the chain again.

**Not fixed.** The wait stayed within its bound of 85 s. A client that leaves a node after a time-out cannot meet it again without calling another first, so successive absences of one node might count as one.
But that other node may refuse too, and a mistake here makes links late. I did not try it.

**No scripted test shows it.** I killed a worker of an idle cluster for 2 s in every 4 s, for 4.5 s in every 5.5 s and for 6 s in every 7 s. Each time the window came within 60 s.
Those scripts probably lack the outages that renew the chain.

**On real nodes.** The outside check's `every_window:kill` kills one of five nodes every 4 s. With seed 11 and `--light`, windows were first shown up to 116 s after they were due at `3897b26a`, and 117 s at `85516dc5`,
which breaks the 90 s. Nothing was wrong, lost or late. The bound counts only the time in which ingest was up, and each kill probably takes some of that.
