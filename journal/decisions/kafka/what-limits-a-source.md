# What limits a source

**Problem.** One source should read 2 million links a second, and add at most 200 ms to freshness. It read under a million, and added over 200 ms.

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
