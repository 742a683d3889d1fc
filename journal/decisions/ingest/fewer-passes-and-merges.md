# Fewer passes and merges

## Problem

[The last attempt](fewer-hops-for-a-batch.md) shortened a request's path, and left a link at 12 µs in batches of 500 and 7 in batches of 10,000, against goals of 4 and 3. All of its figures came from a busy machine.

**All four goals are still missed.** Against 0.6.0, a link now takes a sixth less processor time in small batches and nearly a quarter less in large ones, and writes a quarter fewer bytes. The bytes that are kept have hardly changed.
[Performance](../../../docs/performance.md#processor-time-for-a-link) has the command and every run.

## Where the time goes

These are ns for a link by groups of threads, from `/proc`, on a machine that ran only three or four such clusters. Each is the run with the middle total of three.
"Before" is 0.7.0 without this entry's changes, over 20 s after 50 s of warm-up. "After" is over 45 s after 55, on another machine of the same kind.

| Threads | Batches of 500, before | After | Of 10,000, before | After |
|---|--:|--:|--:|--:|
| The loop, the link store and images | 3,160 | 2,420 | 2,850 | 2,300 |
| Compiling | 2,190 | 1,390 | 1,230 | 690 |
| Bookies and their syncs | 2,610 | 2,860 | 650 | 550 |
| Fibers | 1,580 | 1,550 | 670 | 630 |
| The ledgers' client | 1,060 | 1,080 | 280 | 220 |
| Messages between nodes | 920 | 720 | 860 | 650 |
| HTTP | 780 | 890 | 210 | 210 |
| Voters, collecting and the rest | 810 | 920 | 830 | 820 |
| **All** | **13,110** | **11,830** | **7,580** | **6,070** |

Part of the fall in compiling is only the later measurement. In one run after 120 s of warm-up, it was 640 ns in batches of 500.

The trace showed what the profile had not: a calm one-second window had four or five passes of seven supersteps. From the middle of the window on, a pass started whenever 50,000 links were waiting, although only the last of them shortens the close.

## Each change by itself

Each build had only one of the changes. Two clusters at a time shared eight cores of a busy machine, with batches of 10,000, for 60 s after 35 s of warm-up. These are single runs, and times compare only within a pair.

| Pair | Build | µs for a link | Bytes written | Kept | Acknowledgement p99, ms |
|---|---|--:|--:|--:|--:|
| 1 | None of the changes | 7.65 | 234 | 120 | 65 |
| 1 | One large early pass | 6.66 | 227 | 114 | 71 |
| 2 | Fewer merges | 7.21 | 221 | 122 | 77 |
| 2 | Fewer images | 7.30 | 219 | 125 | 80 |
| 3 | Shorter blocks | 8.05 | 239 | 122 | 77 |
| 3 | All four | 6.92 | 196 | 126 | 71 |

So the passes gain nearly all of the time, and the merges and images about 15 written bytes each. Shorter blocks show only in the ledgers: 124 bytes written there in place of 128.
On the quiet machine the acknowledgements' p99 was higher than 0.6.0's in all six pairs, by 6 to 13 ms in the three calmest. We supposed that one larger pass holds the cores for longer, [which was wrong](acknowledgements-that-waited-twice.md).

- **One large early pass** (`3babf6dc`). It starts as long before the close as the last window's took, and one tick more. A window then has two passes. Its larger records are also written once, where small ones went into the store's journal too.
  The price is a larger last pass: on the quiet machine the median window is published after 91 to 95 ms in place of 73 to 76. The p99 until a link is readable stayed at 1.17 to 1.19 s.
- **All runs are merged half as often while replaced times are kept** (`a87309e0`). Within `--keep-links` such a merge frees next to nothing, since each repeat's time stays.
  A scan of the store then reads up to twice its merged size, where it read one and a half times. A larger share would double the runs that a read of one key visits in a small store, so we stopped there.
- **A block ends before a leap of its keys** (`6f7168a2`). The few keys of other partitions' accounts had made all steps of their block 38 bits wide. I expected a tenth of the runs' bytes, and it is 2 to 3 bytes for a link.
- **A small image waits for 4 MiB of journal, in place of 1, while that grows fast** (`83f1ebbb`). This does nothing for partitions whose images are larger. A start after a crash replays up to 3 MiB more for each partition.

**Recovery.** A failure now undoes a pass of four fifths of a short window, in place of half of one. In one pair of runs with a node killed every 10 s, the p99 until a link was readable was 2.47 s with all four changes, and 2.42 s with none.
The acknowledgements' p99 was 0.29 and 0.54 s. A start of all nodes was not timed.

## What lost

**Sending a large pass's links from owner to owner,** as a bulk load does, in place of asking about both ends. That halves the messages, from 1.8 to 0.9 million for the pass. But it loses the weeding by grandparents, so the pass went into rounds of hooking,
and took 15 supersteps in place of 8. Side by side a link cost 6.08 µs against 6.23, which would not pay for seven more barriers on a real network. The trial is one condition in `Course.linksToAsk`: take the smaller bound also when `windows == 1`.

## Not built

**A repeat at one end only.** Knowing a repeat takes a lookup in a store that is built never to read. And an expiry finds a link by the last sighting at each end, so both must have it.
By [the earlier prototype](fewer-hops-for-a-batch.md#what-to-try-next) it would save about 45 kept bytes, and it is still the only way to 90.

## The floors

| Row | Goal | Now | The floor of this design |
|---|---|---|---|
| Batches of 10,000 | 3 µs | 6.0 | About 4.3. That is without compiling, with half of the merges, and with one pass for a window. The job and the link store keep about 1.7, the ledgers 0.7, and the voters and timers 0.8 at this rate. |
| Batches of 500 | 4 µs | 11.6 | About 6.5: those 4.3, and [2.2 for ten messages and four syncs](fewer-hops-for-a-batch.md#the-floors) in the kernel. Only a request that waits for others avoids them. |
| Bytes written | 150 | 180 to 230 | About 135: 50 of raw links, 36 of state journals, 24 of replaced times, and 24 for one merge in each copy. Small batches add up to 50, since entries that share a sync are written twice. |
| Bytes kept | 90 | 114 | 110, which is the first three of those. The ids are random, so the raw links do not compress. |
| `bench manual` | 3.5 times | 6.9 | About 4.5. All eight cores are busy, and a quarter of their time compiles, since the run ends 20 s after the start. Merges and images take a further tenth. No other method has 6%. |

These floors are arithmetic on the profiles, and were not reached by any build.

## Wrong guesses

- One run of 20 s showed 5.5 µs and 159 bytes. It had fallen between two merges of all runs, which now come about every 20 to 30 s at this size. Measure for at least 45 s.
- Three clusters on eight cores fell behind, and then showed no gain from fewer passes: a cluster that is behind has no early ones.
