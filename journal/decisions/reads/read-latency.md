# How long a read takes

Two later designs replaced parts of this one: [reads without a leader](reads-without-a-leader.md) and [lookups without a thread](lookups-without-a-thread.md).

Until the last section, all times are from eight cores of a shared 32-core virtual machine, whose other cores were busy.

## One account's lookup

At full size the p99 was 47 to 127 ms, against a target of 10. A lookup asked the coordinator for the latest window, then the account's
owner, then each ancestor's, one after another. By a count in the code, each of those calls woke about nine threads. On one core with a
busy neighbour, such as a loop or the compiler, any wake-up may wait for a 4 ms tick.

| Option | Outcome |
|---|---|
| Read the window that the node knows of, while the coordinator confirms it | Kept. If there is a later one, the result or the error is dropped and the read repeated. |
| Pass the row from owner to owner, without fibers | Kept. At any obstacle, or after 400 ms, the origin goes on with ordinary calls, so the fast way has no retries of its own. |
| Read leases | Not built. A commit after a member is dropped would have to wait for its lease, and the question is already off the critical path. |
| Scheduler slices of 0.1 ms for the network and HTTP threads | Tried from outside, with a spinning process on each core: p99 of 9.7 and 9.9 ms, against 11.0 and 10.7. Not worth a system call. |
| Answer on the network's thread | Not built. It needs a lock that can be tried, and a partition has a monitor. |

Five nodes on one core each, 10 million accounts, 600,000 links in each 10 s window, and 100 lookups a second (`bench wall`):

| | Before, p50 and p99 | After |
|---|---|---|
| first pair of runs | 5.1 and 22.6 ms | 3.7 and 16.8 ms |
| second pair, with builds on the client's cores for part of it | 7.5 and 28.7 ms | 5.2 and 20.2 ms |

The target is missed even here. On nodes that had been up for half a minute, a call that never enters the engine had a p99 of 4.5 ms.

With the confirmation taken out, one of 300 random simulations saw a read go back. That is too rare to rely on, so `LatestReadTest` sets it up.

## The command line

`windlass top` took 1.44 s, of which 0.06 s were the launcher's scripts and 0.06 s a JVM that does nothing.

- JDK 25's AOT cache, and building only the named command's parser, brought it to 0.65 s.
- The cache is tied to one JDK, so a release cannot carry it. The first read makes it, by running the commands against a stand-in, which
  took 8.5 and 9.7 s.
- The serial collector, a small heap, the C1 compiler alone, no huge pages and fewer converters were all within the noise. Without class
  linking it took 0.97 s.
- What is left is about 0.2 s for the JVM to load the cache, 0.2 s for picocli, whose Java 5 classes the cache leaves out, and 0.2 s for TLS
  defaults, the HTTP client and Jackson. We see no way to 100 ms with a JVM for each read.

## Members, rankings and paths under ingest

Three runs of `bench reads --preload 100000000` with 4 GiB pre-touched heaps, at a load average of 98 to 175. All answers were exact.

| | HTTP | Java client | Command line |
|---|---|---|---|
| members of a ring, top, a path in a ring: p50 | 13 to 21 ms | 14 to 20 ms | 0.68 to 0.87 s |
| the same: p99 | 186 to 345 ms | 120 to 231 ms | 1.0 to 1.7 s |
| members of the giant: p99 | 414 to 563 ms | 243 to 285 ms | |
| a path across the giant: p99 | 914, 813, 690 ms | 384, 390, 426 ms | 1.1, 1.2, 2.4 s |

A flight recording of one node shows a cause of the tail. A query waits for a partition's monitor, which a step holds, for 20 to 116 ms.
It waits on one of the node's four compute threads, and three were seen waiting at once, which leaves little for queries to free partitions.
Collector pauses were 14 ms at the median.

## A queue of queries for each partition

| Option | Outcome |
|---|---|
| A queue for each partition, served by one thread at a time from a pool apart from the loops' | Kept. Steps hold at most one partition for each core, and the pool has two threads more. A call asks its partitions side by side, where it used to wait for each in turn. |
| A queue that holds no thread | Not built. It needs a lock that can be tried, and a waiting thread costs little once it is not the loop's. |
| Steps that let readers in | Not built. A job's step would have to leave its tables consistent at such points. So a query still waits for the step of its own partition. |
| Fewer round trips for members and paths | Not built. It is the next thing to try for the giant's members, whose median is more than twice a small ring's. |

Three runs of `windlass bench reads --preload 100000000 --windows 80`, with default heaps, on a 32-core AMD EPYC virtual machine that ran
nothing else. All answers were exact. The code before the queue was not run there, so we do not know how much of the gain is the queue's
and how much the quiet machine's.

| p99 in ms, runs 1, 2, 3 | HTTP | Java client | Command line (the worst of 15) |
|---|---|---|---|
| members of a ring | 53, 72, 71 | 848, 69, 68 | 789, 970, 776 |
| members of the giant | 130, 129, 121 | 1,085, 118, 121 | |
| top by size | 52, 61, 41 | 944, 45, 53 | 824, 1,008, 800 |
| top by growth | 47, 48, 57 | 1,018, 48, 50 | 834, 896, 883 |
| a path in a ring | 71, 63, 77 | 1,010, 90, 65 | 834, 878, 793 |
| a path across the giant | 187, 203, 198 | 1,110, 207, 197 | 819, 963, 804 |

- Medians by HTTP and the Java client were 7 to 14 ms, and 16 to 32 ms in the giant.
- In run 1 every kind of read through the Java client had a worst time of 1.2 to 1.5 s, with the usual medians, which looks like one stall.
  We did not find its cause. That run's processors waited 18 s in all for their host, against 3 s in the others, which proves nothing.
- The first 180 reads by HTTP, of code not yet compiled, are apart: the worst of each kind was 222 to 377 ms, and 549 to 834 ms across the giant.
- We polled the latest window every 3 s, from the preload on. After the first six in each run, publish lag was 6 to 40 ms, through reads
  and exports. Those six had up to 367 ms, except for the very first in two runs, with 2.2 and 3.0 s. We did not record which of them were the preload's.

## A backup that hung its node

The faster lookup made `Reads.open` enter the fibers itself, and a backup already called it from a fiber. That fiber then blocked while it
had the turn, and the node answered nothing more. The outside checker found it. Now every such wait first checks its caller, and throws.
