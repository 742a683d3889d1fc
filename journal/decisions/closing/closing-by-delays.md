# Closing by one record of delays

## Problem

The promise became exact: a link that is sent, or queued behind one that was sent, before its window is due is never late through a failure or a
refusal. The client gives up after 4 s, retries within 2 s, and avoids a silent node. The [earlier design](closing-after-an-outage.md) was a list of cases, each
tuned for lag, and a new coordinator inherited one number from it.

Our simulated clients had hidden the gaps, since they gave up after 3 s and retried within 0.4 s. We wrote one that is as slow as the promise allows, and had it send 20 batches
in the grace while a node crashed, paused, lost power or refused only its peers. At `d7ed311` all 24 of those cases failed: 12 had late links, and the others took over 10 s. One sender
that went on sending old links after a crash held a window for over 60 s.

## The mechanism

A window has an age, which is the time since its end in which ingest was up. Three things compare with it: the grace, the time for which queues are waited for, and the bound.

For each due window there is a last moment at which a request that is owed it may have been sent. That is the moment at which it is due, or the last one at which a
node reported a delayed batch for it. Each absent node moves that moment on by one detour, of 2.25 s if its client port refuses and otherwise of 6.25 s. Then
every node that is present confirms that it has dealt with what had arrived. Outages, absences and sightings are one record, which is saved with the lease.

| Option | Against it |
|---|---|
| Each owner logs how far its input is complete, and a window closes at the minimum, as in timely | What delays a window is in clients and in the nodes that they called, and an owner sees neither. A silent node's frontier would still have to be guessed. It also costs a write for each partition. Not built. |
| A silent node holds all open windows for the whole 10 s | A pause just before the close costs 10 s and the time to publish, although the last timely request is back after 6 s. Not built. |
| A crash holds windows for 2 s from the crash | It keeps the second of lag that a crash used to cost. But a client that finds the port closed just before the window is due may also take 2 s. Not built. The worst case over all moments of a crash is the same 2.3 s. |
| One detour after the last moment of sending | Chosen. |

The old rule let a window wait 5 s past its end for a minute after any death. That is gone, and it is now for the client to avoid a node that has been silent for 10 s.

## Queues and stragglers

A queue that drains and a sender that is behind by its own fault look the same. The old test was a share of 5% of all input, which passed over a small
client's queue in a busy cluster, and was reset at the first close on time. Now a batch counts as part of a queue if its median link is over a second old, so stragglers among fresh links never do.
And a queue is waited for only as long as the cluster has delayed its clients, since one that is served in order cannot be further behind than that. This credit runs down
at a tenth of the clock's rate. Without that, a sender that is always 30 s behind would set the lag for good after one failure.

We first gave a new cluster the full credit, because it had never been up. The test of such a sender caught that.

## A second reading: no duty for a queue

The first version asked a client to send a queue's next batch within a second, which the promise does not say. Senders that paused for 1.5, 3 and 4.5 s between
batches lost 25, 15 and 7 records after an outage of 20 s. And under a steady stream of stragglers, 45 of 324 single failures took over 10 s, up to 12.2 s.

Both came from not asking what would have happened without the failure. A sender that pauses for longer than the grace is late anyway, so the grace is the gap
to allow. And a batch that would have been on time is sent no later than its window's due time plus the delay that we have caused. That limit is now taken when a
queue's batch is seen, on the wall clock. Before, it was counted in time with ingest up, so a failover's outage was granted twice.

| Option for the gap | Against it |
|---|---|
| Wait out the whole setback, with no evidence of a queue | Every window for a minute after a pause would lag by seconds. Not built. |
| Count only batches older than the grace as a queue | Stragglers of 4.5 s would cost nothing. But they look exactly like a sender that has met a dead node twice. Not built. |
| The grace, always | Built first. A full cluster frees room only by closing, so with 2 s windows it closed one every 6 s and never caught up: 45 of 45 runs with push-back failed. |
| The grace, or half a window while pushing back | Chosen. It is the whole grace at the default settings. |

The price is paid with stragglers only. Three of them half a second before the close, after a crash 3 s before it, now cost about 5.5 s and not 3.5 s.

Three smaller things were wrong. A node showed an old batch in its reports for a second, and each report granted the gap and the setback anew, so the coordinator now
counts each batch once. A repeated key counted as a queue, so the requests that a paused node found on waking held windows again; only the owner that logs a batch now reports it.
And a node that is excluded answers 503, or stutters, for as long as its fault lasts, which made the setback grow to the bound.

A test had excused verdicts that came over 9.7 s after a pause. In those runs, 3 of 200, a healthy node had taken the batch and dropped it on losing its
coordinator, under a second before the next plan. The retry then met the silent node. A node now keeps such a batch, and the excuse is gone.

A refusal by the token guard or the limit on connections is now tracked too, but without its key. Its sender has not been checked, and a key that is
refused again and again would hold windows up to the bound.

## Wrong guesses

- **A node that a new coordinator has not heard yet was absent.** It was only not asked. Waiting as long again after its first report made a slow change of coordinator cost up
  to 5.9 s in simulation. The time after a return now counts rounds, which stand still while nobody asks.
- **The coordinator can try the client port.** It cannot while it waits for the metadata store, whose leader may be the very node that crashed. Every voter now tries at once.
- **A predecessor's last sign of life is its last write.** That is up to half a second early, and cost a late link in 6 of 26 seeds. The successor uses the last directive that it heard.
- **One number can say what is pending in a node.** Calls for later windows then held earlier ones, and a queue that had drained in a minute no longer did. Nodes report the oldest call for each due window.
- **A node that has reported since the window was due holds nothing for it.** A call may be waiting in it for an owner. This one we found by reading.

## Clocks

After a pause of all nodes, reports and directives from before it were read as news, and the time went back by the length of the pause. An old message can only make the time seem
earlier, which is harmless for closing and wrong for `future`. So that verdict now uses the latest time that is believable.

The same class guards against a wall clock that jumps. Each node applies it to its own clock, where no message delay can be mistaken for a jump. Applying it to the coordinator's median
would have taken one stale first sample for the truth, and the right time for a jump. Five minutes is a judgement: following a wrong clock expires history, and doubting a right one only costs lag.

## Clients

The Java client's time-out used to double, and that was also what let large batches through a slow line. So the 4 s now run from the last piece that the connection took.

An automatic hold needs the times in a batch. A hold at the first open window would need none, but it could not move, and a full cluster gets room only when a window closes. The client reads the
times from the body, and only once a batch has waited for 4 s.

## A verdict of an earlier release

The reply to a retry is worked out from the body again, by today's rules and today's job. Storing every reply would cost a list for each key. A verdict now keeps a hash of which links were
invalid, and a retry that finds others is refused. Verdicts of 0.2.0 have none. Refusing them all would stop a Kafka source that repeats its last batches after the upgrade, so they are
repeated for bodies that use nothing whose rules have changed.

## Measured

Five local nodes of 700 MB on four cores of a shared machine, with 10 s windows, 5 s of grace and no other load. Each figure is one run. In the last four rows, 100 clients each send one link
for the window, with a time-out of 4 s and 1.9 s before each retry. No link was late in either build, so the late links above were seen only in simulation.

| Fault, and seconds after the window's end | Links sent at | Lag at `d7ed311` | Lag now | Of that, waiting for retries |
|---|---|---|---|---|
| worker killed, 4 | | 0.8 s | 2.3 s | 2.3 s |
| coordinator killed, 4 | | 1.1 s | 2.3 s | 1.5 s |
| worker paused, 4 | | 1.9 s | 6.3 s | 5.7 s |
| coordinator paused, 4 | | 2.8 s | 6.3 s | 3.6 s |
| worker killed, 1 | 4.8 | 8.2 s | 5.6 s | 4.7 s |
| coordinator killed, 4 | 4.8 | 8.1 s | 5.4 s | 4.4 s |
| worker paused, 0.5 | 4 | 13.4 s | 8.2 s | 7.6 s |
| worker paused, 4.5 | 4.8 | 12.0 s | 9.5 s | 8.1 s |

So a failure that delays nothing costs more than it did, and one that does costs less. The code did not shrink: it went from 579 lines to about 940, with the trying of ports, the saved record and the
measuring of the wait.

## A third reading: partitions, and failures that end

The tests of the promise struck at three fixed moments, never cut a node off from its peers alone, and mostly left it down. A test now draws the moment, the length of
the failure and the times of 40 of the slowest clients. In 1,296 runs over crashes, pauses, power cuts and partitions, half of them of the coordinator, no owed link was late.

Two waits can pass 10 s, both only under stragglers that never end. A node that is cut off takes calls until it misses its coordinator, and holds them. If it is back within 10 s it
reports that their clients have timed out, and the window waits for those retries: 10.3 to 10.6 s. We left that, since the node cannot tell its own partition from a change of coordinator, where the
wait is needed. And a node that runs for 100 ms in every 800 took a window to 10.3 s in one of 50 runs.

## Waits that chain

Under cuts that came 3 to 10 s apart, the outside checker saw one window with a lag of 52 s. Ingest was down for about 16 s of that, and no verdict in the run took over 15 s. So for
the last half minute the window waited for links that it did not owe. One link in 400 of the checker's is up to 20 windows old, which puts a link for the oldest open window
into some of the fresh batches. By the code, each such batch that is held up or refused is a new sighting for that window. A node with a narrow link
held up many, and the outage before it had left a long setback.

The simulation shows the same. Two of five nodes were cut off for 12 s, and 4 s later the coordinator began to stutter. The last owed batch had its verdict 11 s after the window
was due. With only fresh links the lag was 17 to 18 s, and with one link for that window in every batch it was 23 to 32 s, in three runs of each.

We left it. A node cannot tell such a batch from one whose sender has merged a backlog with fresh links, and those links are owed their window. Judging a batch by its median, as queues are
judged, would reject them.

By the code, the stuttering node's 10.3 s is a sum of the same kind: 6.25 s of setback, 2.25 s for the retry of its last 503, up to 1.4 s for the pause that this retry may meet and its settling, and
then the confirmation and the last pass. In 81 further runs the lag was 7.9 to 9.7 s.
