# Lookups without a thread, beside a running step

## The problem

Payment systems want to look up a ring for every authorisation. Four cores served 4,000 to 6,000 lookups a second, and the target is 50,000 with a p99 under 10 ms.
[read-latency.md](read-latency.md) had found the two causes. A lookup woke about nine threads at each hop, and it waited for any step of its partition, which held the
partition's monitor for 20 to 116 ms.

## Reading beside a step

That page dismissed steps that let readers in, because a job would have to leave its tables consistent at such points. That was wrong. A query reads a published window
through the undo log, so it never sees the running pass. It needs only an order: the writer stores the log's entry, then the head of its chain, and then the new
value, and a reader loads them the other way round.

Whatever frees or moves a page takes the write side of a lock whose read side queries hold. That covers beginning a pass, rolling back, forgetting, spilling and
switching to a larger index. A step's ordinary writes take no lock. A step takes no time in the simulation, so `QueriesBesideStepsTest` checks this with real threads.
It has run only on x86, whose ordering is stronger than the fences ask for.

## No thread for a lookup

The thread that watches the connection starts the lookup, and the thread that receives a message takes the next step. Both only try the lock, and hand the query to
the partition's queue if it is taken or if old values are on the disk. A stranger's token, or a lack of memory, sends the call to a thread as before.

A second reading of the first version found four faults:

| Fault | Mend |
|---|---|
| A lookup reserved 4 KiB, which is its cost while all nodes answer. During a failover each takes a fiber, and thousands of those would not fit the smallest heap. | It reserves 28 KiB, like any call that waits. |
| A walk is repeated after four times the usual time. Walks that had been under way through a pause counted towards that, so the next failure cost seconds. | Walks of over 160 ms do not count. |
| Jetty no longer saw an `Error` on a call's thread, so the client got no reply. | It gets a 500. |
| A read could wait for the start of a round of questions that had been given up. | Giving up ends that wait too. |

## Measured

`bench lookups --preload 4000000 --links 600000 --windows 26 --step-windows 2`, which is 100,000 links a second, with `--memory 3g`. The nodes and the client
shared four cores of an AMD EPYC virtual machine, whose other cores were overloaded. The builds took turns, and every answer was exact.

| One node: lookups a second | p99 in ms, before (`d7ed311`) | p99 in ms, after | Microseconds of the node's CPU for each, before and after |
|---|---|---|---|
| 2,000 | 28, 27, 37 | | 430 to 458 |
| 10,000 | 70, 34, 106 | 10, 8, 7 | 203 to 263, and 68 to 76 |
| 25,000 | | 32, 24, 25 | 41 to 46 |
| 50,000, of which 49,200 or more were answered | | 264, 147, 207 | 32 to 35 |

Three nodes on the same four cores were run twice. Before, they answered at most 7,000 and 8,200 a second. Now they answer 25,000 with a p99 of 244 and 49 ms, and
at most 43,700 and 48,300.

So the highest rate has grown sixfold, but the target is missed: the p99 stays near 10 ms only up to 10,000 a second, and only on one node. At 50,000 the client takes
0.9 of the four cores and the lookups 1.7, so the rest is too little for a pass of the loop. In a profile of that rate, system calls were 48% of the HTTP threads' time, and
starting the query in the engine was 8%. The next things to try are a client on cores of its own, and a lower priority for passes that no close waits for.
