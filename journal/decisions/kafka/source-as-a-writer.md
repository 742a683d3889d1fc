# The Kafka source as a named writer

**Problem.** The source kept windows open with a hold, which ends after `--max-hold`. So a stop of eight minutes made 475 of 480 links late, although Kafka still had them and nobody else
was writing. Its batches were also plain ones, so every failed node cost seconds of waiting for retries.

| Option | Outcome |
|---|---|
| A writer for each partition | Each would be another sender to the rest, so none could be `sole`. An idle partition's time also rests on the others', so each source must look at them all anyway. |
| **One writer for the group and topic** | Every source sends the same mark, that of the slowest partition. |

A writer's batches got the room of its mark's window. For a writer of many partitions that would rank every batch with the next window, and let those far ahead crowd out the one that it waits for.
So a batch's own `Windlass-Holding` now comes before the mark. I changed this from reading the code, and did not measure the case without it.

The time-out is fixed, at `--max-hold` plus a window and the grace. The hold's was worked out anew at each call, which for a writer would have cost a write to the voters each time.

**Restamping** must not add a link that the cluster already has, as it does after a restore, when the operator resets the offsets to a little before the backup's end. So each partition's
bookmark keeps the first open window of the moment when the cluster first heard of it. Earlier links stay late. The cost is that a new group on the wall clock cannot restamp its history.

**Freshness.** Four nodes, a broker and a source on four cores, 1,600 links a second in four partitions, windows of a second, `--max-retry-wait 0s`, and `--grace 100ms` for the source. The figures are
the median and the most of the milliseconds from a window's end until it was published, from one run each. No link was late.

| The source looks | Healthy, just after the start | For 15 s from a node's kill | Then, with the node down |
|---|---|---|---|
| every 100 ms | 574, 840 | 466, 1,402 | 423, 542 |
| every 10 ms around a due window | 471, 908 | 342, 1,535 | 296, 543 |

A partition's time must stand at two looks after its records are delivered and committed, which is why the interval counts more than once.

Ending a poll when the next look is due showed no gain. Two later runs gave medians of 806, 407 and 328 ms, with tests running beside the first, and of 602, 437 and 393 ms. I do not know why the
first phase is the slowest. Six JVMs are then still compiling on four cores, so it needs a longer run on more.
