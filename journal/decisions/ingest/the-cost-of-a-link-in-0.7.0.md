# The cost of a link in 0.7.0

This entry sets each goal for links beside its last measurement and its floor. **Only freshness has come near its goal, and the long load is well within its own.** The figures are of `05292f19`, in three runs each, unless stated.
[Performance](../../../docs/performance.md#processor-time-for-a-link) has the commands and every run. The floors are arithmetic on profiles, mostly from [Fewer passes and merges](fewer-passes-and-merges.md#the-floors). No build has reached them.

| Measure | Goal | 0.6.0 | Measured | Floor of this design | Where the rest goes |
|---|---|---|---|---|---|
| µs for a link, batches of 10,000 | 3 | 6.8 to 7.9 | 6.0 to 6.9 | 4.3 | Compiling 0.7, and about 1 for a second pass in each window and half of the merges |
| Batches of 500 | 4 | 12.3 to 14.2 | 10.1 to 11.8 | 6.5 | Those, 0.7 more of compiling, and about 2 for the Java code around each message and sync |
| Bytes written, batches of 10,000 | 150 | 240 to 246 | 183 to 185 | 135 | Further merges, and images |
| Batches of 500 | 150 | 304 to 319 | 220 to 228 | 167 | The same. The floor has 32 more, since each of a request's four syncs writes one page of 4 KiB again. |
| Bytes kept | 90 | 115 to 125 | 118 to 122 | 110 | Runs that wait for their merge. The floor is 50 of raw links, 36 of state journals and 24 of replaced times. |
| `bench manual` over the union-find | 3.5 | 8.0 to 8.6 | 6.2 to 9.0 | 4.5 | Compiling, collecting and merges. The union-find itself varies by a quarter. |
| 24 cores over 8 | 2.4 | | 1.6 to 1.8 | 2.2, as a ceiling | See below. |
| Twelve machines, calm, p99 until readable; one run of `f0b9ab7a` | 2 s | 3.0 to 5.7 | 1.5 to 2.2, and 3.4 just after a hub | 1.03 | [Barriers on busy hosts](../loop/what-a-window-waits-for.md) |
| 200 million links from Parquet; one run of `571cbd94` | an hour | | 166 million in at most 6 minutes | | The disk was full. It was [not run again](../loop/large-nodes-and-long-loads.md#a-long-load), for lack of one with 66 GB free. |

Against 0.6.0, the acknowledgements' p99 is 1 to 4 ms higher in batches of 500, and 1 to 5 in batches of 10,000. It had been [6 to 13](acknowledgements-that-waited-twice.md). The median window is published 24 to 45 ms later, where it had been about 20.
Starting the large pass sooner leaves more links to the last one, which may be a part of that. The two builds did not run side by side.

## Why a request gets no cheaper

We profiled five nodes again, at 200 requests a second on four busy cores. These are shares of all their time.

| Part | Share |
|---|--:|
| The four syncs | 6.6% |
| Opening and closing their files | 1.3% |
| Writing the entries | 2.3% |
| The bookies' sockets, handlers and sleeps | 8.4% |
| The ledgers' client | 7.7% |
| Fibers, of which judging and logging a batch is 2.4 and sleeping 1.9 | 17% |
| Voters and the catalog | 9% |

No step can be taken out for more than 3%, which is less than two runs differ.

- **Keeping a file open for its syncs** would no longer notice one that was deleted under a running node.
- **Handing the node's own copy or receipt over without a socket** saves about 3%, and wakes as many threads.
- **Making batches wait for each other** is the only large step. Rounds of 50 ms [saved a sixth and doubled the p99](fewer-hops-for-a-batch.md#what-lost), and shorter waits [saved nothing](acknowledgements-that-waited-twice.md).

So 4 µs needs larger batches from the sender. 90 bytes kept needs a link store that keeps a repeat at one end only, which is a change of format.

## A large node

[We had blamed](../loop/large-nodes-and-long-loads.md#a-large-node) the one thread that sends a node's entries and the one that stores them. **The trace does not bear that out.** In a long load each pass begins about 10 ms after the last,
so the next window's input arrives meanwhile and holds nothing up. These are the medians of nine passes of 2.4 million links, in ms.

| | 8 cores | 24 cores |
|---|--:|--:|
| Seven large supersteps | 818 | 407 |
| The small ones | 39 | 30 |
| The finish and the encoding | 92 | 72 |
| The sync | 57 | 49 |
| The whole pass | 992 | 578 |

If the large supersteps got three times as fast, the ratio would be 2.2. With no sync at all, and those as they are, it would be 1.8. So more threads for the ledgers would gain under a tenth, and were not built.
In most passes on 24 cores, one large superstep takes 50 to 100 ms longer than in the others. We suppose that is a collection, and did not prove it. Nor do we know how many of those virtual cores share a physical one.

On four cores with `--memory 16g`, the same load made 500 collections in 40 s, and the collector took a fifth of the time. `windlass cluster` kept that heap at 1 GiB, while the size of a pass follows the heap's limit.
But a larger least heap is no general cure: with 2.5 GB in place of 1, a window of `bench manual` took 12.4 s of processor time in place of 8.3, in one run each. We suppose that the first touch of each page is dear on these virtual machines.

## What to try next

1. Find what stalls one superstep in each pass of a large node, and allocate less there.
2. Size a local node's passes by the heap that it has, and not by its limit.
3. Keep a repeat's time at one end of its link.
