# Sources under constant faults

**Problem.** In [the last check of 0.5.0](../testing/checking-0.5.0.md#the-last-check), seed 602 held a window for 18 minutes, and seed 603 lagged 591 s. Each had three cores beside three other clusters.

Both ran again with six cores set aside. The record of 603 names no rate or length, so it got those of 602, which fit its count of links.

| Seed | Commit | Faults | Median and worst lag | The sink's worst lag | Result |
|---|---|---|---|---|---|
| 602 | `84c4bd6c` | 100 | 33 s, 88 s | not measured | Passed |
| 603 | `84c4bd6c` | 80 | 33 s, 93 s | not measured | Failed by [a mistake of the checker](../../bugs/kafka/checker-misdates-tags-with-kafka.md). Its history passes without that. |
| 603 | `71f3c9a7` | 82 | 51 s, 114 s | 124 s | Passed. Other work used its cores for the first six minutes, in which both worst lags began. |

No timely link was rejected in any of them.

**Why the first runs failed** is inferred, not shown. After a kill of all sources, Kafka waits 10 s for the dead members. Two takeovers that were read in the log then took 1 and 3 s.
The next fault comes 8 to 25 s after the last, so a source often has only a few seconds to deliver in. With half the cores, starts and takeovers plausibly used those up, and waits for the cluster do not count against `--max-hold`.
In 0.5.0 [each restart also renewed the hold](../../bugs/kafka/kafka-restarts-renew-max-hold.md). Neither 0.5.0 on six cores nor this release on three was run, so the two causes are not told apart.

**The sink's bound.** The checker now follows the sink's topic during a run, and fails a window that takes over three minutes from its first showing to its last `end`.
That is the checker's patience, and no promise of the product: the runs kill and pause the sink, and stop all nodes. The sink that once wrote 126 of 840 windows would fail it.
