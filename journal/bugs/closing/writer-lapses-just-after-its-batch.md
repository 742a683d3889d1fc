# A writer lapsed just after its batch

**Found by** the tester of recorded runs (a model), with `writer-lapses-just-after-its-batch.py` and `writer-lapses-when-its-node-dies.py`.

**How it showed.** With no fault, a writer with a time-out of 2 s sent a batch 1.85 s after each mark. Another writer sent to the same node. The first lapsed, and its next link was `late`. So did one with 10 s, whose batch's node was killed as soon as it had answered.

| Cause | Fix |
|---|---|
| A node held every sign of life for two rounds after its last relay, whoever that had been for. The coordinator lets a writer lapse as soon as its time is up. | The pause is kept for each writer. A sign waits only if the node has just relayed one for the same writer. |
| A time-out under two rounds could run out between two relays, however often the batches came. | No writer lapses in under three rounds. |
| A relay that found no coordinator for 6 s dropped its signs. | They go with the next. |

| Weighed | Against it |
|---|---|
| The coordinator adds two rounds to every time-out. | Each dead writer would hold its window longer than it asked for, which `WriterTest` forbids. |
| A batch is answered only once its sign has arrived. | Batches would wait for the coordinator, and fail with it. |

**Tests.** `WriterTest.aBatchAtTheEndOfTheTimeOutCounts`, `batchesKeepAWriterAlive…` and `aBatchCountsThoughItsNodeIsCutOff…` each failed before. On real nodes the first script had lapses in 14 rounds of 20 before and none after. The second had 2 of 2, and then 0 of 6.

**Cost.** A node sends up to one relay in two rounds for each writer that sends to it, where that was one for all. They share the limit that marks have, of 4,000 a second in the cluster.

## What is left

If a node cannot reach the coordinator from a batch until the writer's time is up, or dies before its relay has arrived, that batch does not count. The time-out then runs from the call before, which is at most two rounds earlier if the sign was held back.
A mark is answered by the coordinator, so a writer that sends one in each time-out is safe. `WriterTest.aBatchCountsThoughItsNodeStaysCut…` is expected to fail.
