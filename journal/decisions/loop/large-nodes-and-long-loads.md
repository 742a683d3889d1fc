# Large nodes and long loads

## Problem

Two goals had never been measured. One node should take 2.4 times as many links a second on 24 cores as on 8. And three nodes of eight cores should load 200 million links among 100 million text ids from Parquet within an hour, as 90 days of one-minute windows.

**The first is missed, at 1.6 times. The second holds with a wide margin,** as far as the machine's disk let it run. [Performance](../../../docs/performance.md#a-large-node) has the runs.

## A large node

One thread runs a partition's turn, and a node had eight partitions. So we expected more of them to be the whole cure. They were not: with `bench manual` on 24 cores, a window of 2.4 million links took 0.89 s with 8 partitions, 0.91 with 24 and 0.80 with 48. Only six or seven cores were busy.

The partitions' turns were even, by their threads' processor time. The collector's log had the cause. `windlass cluster` keeps each node's heap close to what it holds, with a floor of 1 GiB, and that node had made 240 collections in 22 s. Each stopped all cores to copy a pass's rows.
A node that is started by `windlass node` has its whole heap from the start, and never had this.

| Change | What it gained |
|---|---|
| The floor of a local node's heap is 256 MiB for each core (`9e6b8292`) | With 24 partitions, that window took 0.53 s in place of 0.91. These are single runs on two machines, and the later node also had twice the `--memory`. |
| A new cluster has a partition for each core (`99d2a530`) | 36 million links were loaded in 10.2 s in place of 18.8, in one run each on a host that withheld some processor time. With 48 partitions it was 7.7 s, which may be the host. |
| A node has one merge under way for every eight cores (`350ee3b7`) | Not timed by itself. All of a node's merges had shared one thread with its images, which by arithmetic is full at 2 to 3 million links a second. |

The node that founds a cluster decides the partitions, and the others take the stored number, whatever their own size. The count stays at eight unless a core has 128 MiB of heap, since the passes of a smaller node are too small to divide further.

**What is left.** This is one pass of 2.4 million links on 24 cores, on a quiet machine.

| Part | ms | Why more cores do not help |
|---|--:|---|
| Five large supersteps | 220 | They do. |
| Eleven small ones | 35 | Each waits for its threads to wake. |
| The finish and the encoding | 55 | |
| The sync | 60 | One thread sends all of a node's entries, and one stores them. |
| Receiving the window's input, before the pass | 140 | The same two threads, and the fibers' one. |

If only the first row took three times as long on eight cores, the ratio would be 1.9. So 2.4 needs several threads for a node's ledgers, and the next pass to start while this one is synced. Neither is built.
[A later trace](../ingest/the-cost-of-a-link-in-0.7.0.md#a-large-node) shows that those would gain little.

## A long load

A trial with a twentieth of that load ran 2,442 batches for 6,480 windows, where we expected about 45. They had five windows and one window in turn, although hundreds were waiting.

- **A batch ended once any partition held a quarter of its share of a pass.** But a request of history has the links of twenty windows, and falls on one partition. A node's partitions now share that room, as they already did for a pass.
- **Every second batch had one window.** The next batch is chosen from reports that still count the last one's input, so its first window always seemed to fill it. A node now counts only the windows after the batch that it was last told to run.

Both are in `571cbd94`, and were not timed apart. Three nodes of 4 GiB and the command shared eight cores of a busy machine, in one run each. The counts of accounts and components equalled SciPy's.

| 10 million links in 6,480 windows | Before | After |
|---|--:|--:|
| Batches | 2,442 | 150 |
| Seconds until all is published | 61 | 31 |
| The nodes' processor time, s | 252 | 157 |

[The earlier history](history-in-short-windows.md) had 32 links in a window, and so never filled a partition's share.

**At full size** the load stopped at 166 million links, when the cluster refused writes for lack of disk. I had not checked that 330 bytes for a link would fit. The run's limit of 6 minutes then ended it, so that is only a bound on its time. The last published window's counts of accounts and components, and the size of its largest ring, equalled SciPy's.

## The brief's case

One-minute windows on many nodes were not run again. The nearest trial had eight nodes of 500 MB, windows of 20 s and 20,000 links a second, beside such a cluster of 0.6.0 on the same eight cores. Every answer was exact.
In that one run, windows were published 170 to 240 ms after their end, against 220 to 340. A link cost 50 µs against 64, and wrote 230 bytes against 462. Small nodes keep their eight partitions and their one merge at a time.
