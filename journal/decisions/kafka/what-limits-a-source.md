# What limits a source

**Problem.** One source should read 2 million links a second, and add at most 200 ms to freshness. It read under a million, and added over 200 ms.
It now reads 1.3 million from a topic whose busiest partition has half of the links. [The limit](#the-limit) is that partition's round trip to the cluster.

## Cheaper looks

**Whose limit it is.** These are single runs on four cores of a busy machine.

| Part | Measured |
|---|---|
| The source and a broker, with a stand-in that accepts each batch at once | 1.4 million links a second, at 3.5 µs of the source's CPU each. Parsing has 29% of that, the compiler 18% and the main thread 15%. |
| One idle node | 14 ms for a batch of 32,000, so at most 2.3 million a second from one partition |
| The broker alone, and three nodes under load | not measured |

One thread fetches, cuts, commits and looks at all partitions, and serves none while it waits for an answer. So I profiled that thread by the wall clock.

| Change | Share of that thread's time before | After |
|---|---|---|
| A look keeps the status for 500 ms or until a window closes, describes the topic once, and asks for its ends meanwhile | 25 to 27% in looks | 16 to 17% |
| Cutting and settling no longer touch the records, which are cold by then | 5.5 to 7% in settling | 4.7% in one run, under 5.4% in the others |
| A partition that a window waits for fetches four batches ahead, not two | | No gain shown: 551 batches either way against the stand-in. It is in the runs below, and was taken out again. |

**Together,** three runs of each in turn on 32 cores, with the profiler on. The rate is from `windlass bench kafka --windows 8 --nodes 3 --export-every 0` on 24 of them. Freshness was timed on the other eight: three nodes, 25 windows of a second,
`--grace 0s --max-retry-wait 0s`, and a source with `--grace 100ms --idle-after 100ms` on three steady partitions and an idle one.

| | Before | After |
|---|---|---|
| Thousands of links a second, from the start of the process | 467, 712, 645 | 713, 754, 752 |
| The same after the first quarter | 521, 836, 727 | 872, 873, 871 |
| Median ms from a window's end to its close, with the 100 of grace | 337, 316, 342 | 207, 200, 201 |
| The most | 424, 408, 489 | 316, 269, 319 |
| Median ms to its publication | 345, 328, 365 | 278, 266, 269 |

So the source adds about 100 ms to its grace, and up to 220. I credit that to the first change, since the others concern full batches, but timed none by itself. I do not know why publication gained less than closing.

**The rate is missed.** The thread now waits for verdicts or fetches for a third of its time. With no such wait it would reach about 1.3 million, so several batches under way for a partition would not be enough.
Looks and commits block it for another 30%, and belong on a thread of their own. A commit cannot just be left out, since its check of the topic's id guards the next batch.
Waking parsers takes 5 to 7%, since [a poll has 1,000 records](../../bugs/kafka/kafka-backlog-runs-out-of-heap.md) and no longer 8,000.

## Looks and commits in the background

A look now runs on another thread, and reads the commits through the admin client. Commits are asynchronous. The commit before each batch had done two more jobs, which became rules of their own: the topic's id is checked
between a record's fetch and its batch, and a partition sends nothing under a new leader until Kafka has a commit that names it.

All runs are `windlass bench kafka --windows 8 --nodes 3 --export-every 0`, on 24 or 32 cores.

| Source | Thousands of links a second, after the first quarter | The busy partition's batch | Its round, ms | Of that in the cluster |
|---|---|---|---|---|
| Before, from above | 872, 873, 871 | | | |
| In the background, `d2e3b4844` | 1,017 under the profiler, and 1,061 | 30,500 | 41 and 40 | 33 and 32 |
| Also plain loops to join a body, `acd56f649` | 1,094 | 29,700 | 37 | 31 |
| Also batches of 64,000, `cafa0cac9` | 1,415, and then 1,363, 1,305 and 1,343 | 61,600 | 60 | 48 |

From the start of the process, that is 1,021 to 1,066 thousand, and 0.4.0 had 819 to 863 in runs between those. So the gain over 0.4.0 is a quarter, and not the doubling that was wanted. It also takes a fifth more CPU: 86 to 91 s against 71 to 76.

**A wrong trail.** The first run on a new virtual machine was slow both times: 496,000 for the source before, and 852,000 for the large batches, with over twice the CPU and four times the pauses for garbage. Set against such a run,
the first change seemed to double the rate. Once the machine's memory had been written beforehand, a first run was like the others. That probably explains the slow first runs above and in [an earlier entry](kafka-batches.md) too.

**What it costs.** The consumer now polls while all brokers are down, and then sometimes joins its group anew, which drops the records that it has fetched. A crash can write the dead letters of a few batches twice, and not only of one.

## The limit

One run each, with the same traffic and batches of 32,000:

| Part | Million links a second |
|---|---|
| The broker, and one consumer that only counts | 3.6 |
| The broker and the source, with a stand-in that accepts each batch at once | 2.0 |
| Three nodes with no source, and 8 batches of CSV under way, until published | 2.0 |
| The same with one batch under way, which takes 30 ms | 1.0 |

So the broker is not the limit, and the source only at the goal. A round trip takes about 15 ms, and 0.5 µs for each link. With one batch under way, the cluster alone allows a partition 1.3 million links a second, and this topic 2.6.
The source adds 12 ms to each round, of which 7 build the body and 3.5 settle and cut, which leaves 1.03 and 2.05. The rest is the start: of a run's 18 s, the busy partition would need 9.3 at that pace. About 4 s pass before the first link,
and the others are lost while four JVMs compile and the small partitions compete for the nodes. Those partitions also run ahead, so the last three quarters of a run are mostly the busy one's, and understate a steady rate. No longer run was made.

| Not built | Would gain | Why not |
|---|---|---|
| Cut and build the next batch while one is under way | at most a sixth | A second batch in every state of a feed: shrinking, ending, a lost turn. |
| Batches past 3.5 MB | at most a quarter | The smallest node takes 4 MiB. |
| Several batches under way | up to the 2.0 million of both the source and the three nodes | That was [the cause of double counts](one-home-for-progress.md). The cluster would have to order turns across nodes. |

## Freshness now

Three clusters ran side by side, set up as above, for 130 windows each, with no dead letter. These are milliseconds from the end of the source's grace to the close, where the goal is 200.

| Run | The worst of the first ten windows | Of the other 120: median | p99 | The most | p99 of all 130 |
|---|---|---|---|---|---|
| 1 | 362 | 53 | 151 | 157 | 245 |
| 2 | 230 | 52 | 116 | 133 | 193 |
| 3 | 286 | 52 | 126 | 136 | 204 |

I drew the line at ten windows after seeing the runs: all five misses of the 390 lie there, while every JVM is new. The earlier runs had only 25 windows, and the first 25 here have about the same median of 100 ms.
So the better figure comes from running longer, and no gain from the background looks is shown.
