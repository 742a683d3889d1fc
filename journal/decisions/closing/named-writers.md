# Closing by what writers say

**Problem.** A window closed by guessing at clients. On 1,000 nodes one killed worker cost 9.9 s, of which 8.4 s was waiting for retries that nobody owed. On six
local nodes with one-second windows, the p99 from acknowledged to readable was 11.9 s under a kill every 10 s, and 7.8 s under a pause. A node that stayed dead cost
every window 2.25 s. [No rule](../../bugs/closing/flapping-node-chains-the-waits.md) that knows nothing of the clients can be both safe and short.

**Choice.** A sender names itself and reports a mark, and a window closes at the least of them. A hold is the same thing with a stored mark, so both are in one register.
With the Java client as a writer, `windlass bench fresh` first gave 1.12 s with no fault, 1.73 s with kills and 3.35 s with pauses, and no late link. That is one run
each on a busy machine, and includes the client's quicker change of node, so it is not this change's gain alone. Alone, in the simulation with a client that waits 3 s for a
node, a crash costs under 1.5 s once, and later windows under 0.5 s.

Only the chosen options below were built. The others were rejected on paper.

## Where the writers are stored

| Option | Why not |
|---|---|
| In the control record, like the holds before | It is written 2.5 times a second and read by four voters five times a second. 10,000 names take 0.5 to 1.4 MB, and a value may have 0.9. |
| One key, confirmed by the next write of the lease | That protects a registration. But a replaced coordinator's late *removal* could land after its successor had read the key, and the third would lack a writer that the second had kept. |
| A snapshot, with recent changes in the control record | Correct, but a crowd of registrations puts large writes before a close, and old snapshots need collecting. |
| **Pages of 500, which each new coordinator rewrites before it closes anything** | Chosen. The control record counts them, so a cluster without writers pays nothing at a failover. |

In the simulation, 10,000 registrations at once take under 300 writes, and 500 marks take none. On four real nodes of a busy machine, 10,000 with the longest names registered in 12 s, and a window after a kill of
the coordinator was 0.8 s late, in one run. The pool for holds beyond the hundredth is gone.

## How a mark gets there

The plan was to let marks ride on the nodes' reports. But a report comes only every 250 to 500 ms, and a mark is on the path of every window. And a node that answered by
itself could die before its report, so a writer that had called in time would lapse. So a call goes to the coordinator at once, and calls share a message only when they
come within a quarter of a millisecond for each node of the cluster. That holds the coordinator to 4,000 messages a second. It has not been measured on many machines.

Nodes do not repeat the marks that they know to a new coordinator. That would need an id for each registration, and 1,000 nodes would each send up to 10,000. A writer
repeats its mark instead, while its window is open.

## When a writer lapses

- *Each coordinator starts the time-outs afresh.* Then a coordinator that is killed every 10 s keeps a dead writer for ever, and no window closes.
- *Every call is stored.* Then a mark costs a write.
- **Only silence is stored,** in steps of a second while a window waits for that writer, and of 10 s otherwise. The call that ends a stored silence is stored before it is
  answered. A healthy writer costs nothing.

The clock stands still while ingest is down, and nobody lapses for as long again, up to 6.25 s. At first the clock stood still for that time too, and a hold of a
minute then outlasted one failover by over 5 s on one seed in eight. A fixed 6.25 s after every failover was the first idea, but with a kill every 4 s nobody would
ever lapse. One absent node does not stop the clock, since a node may stay dead for days. So the default of 10 s lets the slowest client past one silent node and not two, and the
tests of overlapping failures give their writers 30 s.

A replaced coordinator may answer for 1.5 s more. So its successor adds that to every time-out, and answers no `DELETE` before then.

A batch counts as a call. Otherwise the simplest writer, one thread that sends a batch and then a mark, would lapse whenever the cluster pushed back for 10 s.

## Stuck calls

Holds refused any order that another had overtaken, and the loser waited for the next directive, up to 250 ms. Marks come faster than that. So a mark is refused only after a
registration, an end or a change of terms, and an end after any call. The coordinator then sends that node a directive at once, and a `DELETE` just after a mark takes under 50 ms.

## The bound for plain senders

The 85 s left out every moment in which any partition was moving, about a second for each kill. So 20 kills took a window past 90 s. Now only outages of 6.25 s or more are
left out. Counting *every* outage of some partitions was rejected: a client whose key is on one of those is stuck for all of that time, and its queue would be late.
`ChainedWaitsTest.aWindowIsPublishedWithin90Seconds…` was a known bug, and passes.

## A hold that ended early

The lease's write took the time since the previous write off every hold, also off one that had just been taken. `HoldTest.aHoldLastsForAllOfItsTime` failed for one of its five
offsets. A call is now stamped with the present, and not with the clock's last step.

## Several silent nodes

A writer that keeps to the client's part needs 6.25 s for each silent node, so it lapsed at the second. That made links late through the cluster's failure.

| Option | Against it |
|---|---|
| A longer default | Every dead writer costs that much, also on a healthy cluster. |
| Every writer gets the time to meet all absent nodes | A Java client that dies with its zone would hold windows for a minute, though a live one leaves a silent node in 0.3 s. |
| **Only one that names no time-out gets it, up to a minute** | Chosen. The Java client names its 10 s. |

`WriterTest.aWriterWhoseCallMeets…` failed with two and with three nodes before.

Two other limits were listed as bugs. The Java client's writer ended after five idle minutes even if the program had asked for it, and now stays. A mark that is lost together with the coordinator and one more node
only keeps windows open until the next call. Storing marks would put a write before every close, so that stays.
