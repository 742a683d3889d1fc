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

**Whose lag it is.** Both seeds ran again at `ca46ad58`, for 10 and 9 minutes on 16 cores that other work shared, at loads of up to 80. Every status was laid beside the faults and the logs.
Both passed. Windows were up to 62 and 77 s late, and the sink 27 and 59 s behind. Each lag of over 45 s followed a kill of the broker, and was a sum of these:

| Part | Time | Whose |
|---|---|---|
| The only broker is down | about 15 s | the fault |
| The wait for what producers kept back | 30 s | the sources', and promised |
| A reset of the offsets, with all sources stopped | 10 to 18 s | the fault |
| A start into an empty group, which a broker by default holds for 3 s after each arrival | 8 to 14 s | mostly Kafka's |
| Kafka waits for a killed or paused member | 10 to 13 s each time | the sources' setting, of which a broker allows no less than 6 s |
| From the assignment to the first verdict | 1 to 2 s while the cluster is up | the sources' |
| The cluster waits for plain senders, or runs 1,000 supersteps of a retraction | up to 30 s | the cluster's |

I had guessed that each new source began the 30 s again. The windows closed within seconds of a takeover once that time was over, so it does not.
In the sink's worst lag it was paused, then wrote a window every 2 to 14 s while the checker's own exports took up to 10 s, and then lost the broker. Unhindered, it took 0.2 s for a window.

Nothing was changed, so the 114 s can recur. A shorter session would gain 4 s for each fault, and put out a source at a long collection of garbage.
One thing seen is the sources' own: a pause during a call to Kafka looks like an outage, so by reading a sole source then holds windows for the 30 s. With two sources it showed once, and delayed nothing.

**The sink's bound.** The checker now follows the sink's topic during a run, and fails a window that takes over three minutes from its first showing to its last `end`.
That is the checker's patience, and no promise of the product: the runs kill and pause the sink, and stop all nodes. The sink that once wrote 126 of 840 windows would fail it.
