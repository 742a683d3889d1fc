# A cheaper loop, and how far each stage is from its floor

[The first cuts](../ingest/cost-of-a-link.md) to a link's cost showed no gain. This entry covers everything after the input log. **The goal of a quarter was missed:** at `04738295` a link costs 69% of what it did in 0.4.0, 85% with the link store, and 60% with UUIDs. [Performance](../../../docs/performance.md#processor-time-for-a-link) has the totals.

## The measure

Whole runs differ by 15%, so most changes were judged on *the loop alone*: 40 partitions and their standbys on one thread, with the real engine, job and codecs, and no network. It ran windows of 2.4 million payments at 11 to 17 million accounts.
Old and new ran side by side on a busy machine, and still differ by up to 10%. So a change was judged by the samples of its own methods. All figures are ns a link.

## Each change by itself

| Change | Where it shows | Before | After |
|---|---|---|---|
| [An index of cache lines](../state/an-index-of-cache-lines.md) (`0b1fe2e2`) | the index | 257 | 186 |
| Rows and their text copied in bulk, in the same commit | images | 47 to 55 | 32 to 38 |
| Hooks, targets and edges loaded ahead, 256 at a time (`44ce2381`) | the supersteps from the fourth on | 312 | 248 |
| [Fewer passes](the-size-of-a-pass.md) (`93b48c05`) | passes for a window of UUIDs, by arithmetic | 12 | 3 or 4 |
| [Small parcels gathered](../cluster/why-more-nodes-load-no-faster.md#relays) (`b39aa942`) | relaying one message among 1,000 nodes | 116 | 76 |
| [Sorting by columns, and fewer merges](../state/the-link-store.md#what-was-tried-for-speed) (`bb0ebfa4`) | the link store's stages, on five nodes | 950 | 490 |
| [Compiling less](compiling-less.md) (`a8cf9e3d`) | compiling, on five nodes | 705 | 338 |
| Frames under half a region of the heap (`fc4256bf`) | not timed | | |
| Full batches posted and not grown, edges sized from a sample, a link's end in three fields (`57cc3e67`) | bytes allocated; the loop with the store | 1,187; 1,038 | 1,040; 990 |

With UUIDs the loop alone fell from 1,746 to 1,436, and from 1,781 allocated bytes to 1,171.

## What did not help

| Tried | Result |
|---|---|
| A batch's values read in bulk, and links filtered without branches (`e4473d71`) | 31% of the loop in place of 32%, and 13% more allocation. |
| Images half as often in a bulk load (`b2f04cc5`) | It would save an estimated 70 ns. But a start of all nodes then read 40% more of the journals than its test allows. |
| Two simple loops in place of one to find a column's range | 0.9 ns a value for each, in place of 0.25 for all. The compiler vectorises only the longer one. |
| Messages in pooled buffers (not built) | The plan had expected 280 ns. All four copies in user space, with their allocation, take 78, and two of them must stay. |
| Images of raw pages (not built) | It would save the 80 ns of packing. But a row would take 16 bytes of disk in place of about 11, and images would depend on a job's packing. |
| A lazy index on the standby (not built) | That index now takes 35 to 45 ns, and lookups need it. |

## How far each stage is from its floor

These are of five nodes on eight cores without the link store, beside two other such clusters: three runs of 0.4.0, and two of `a0f398d5`. That was before the compiler's flags changed.

| Stage | 0.4.0 | `a0f398d5` | Floor |
|---|---|---|---|
| Looking accounts up | 620 to 670 | 420 to 440 | 40 |
| Joining | 850 to 920 | 590 to 600 | 94, on one thread without messages |
| State journal, standby and images | 580 to 830 | 350 to 400 | 35 |
| Messages | 530 to 640 | 440 to 460 | 35 |
| HTTP, input log and ledgers | 840 to 1,190 | 660 to 700 | 90 |
| Voters, catalog and coordination | 960 to 1,220 | 470 to 530 | |
| Compiling and collecting | 880 to 930 | 810 to 820 | |

No method has 4% of the loop. Outside it, the cost is not in bytes: a whole run of 41 million links sent only about 40,000 messages between nodes, so each took some hundred microseconds. That code runs seldom, after a wake-up and on cold caches.
A quarter would need a joining phase with a third of the messages, one journal record for each node and pass in place of one for each partition, and a longer run than the benchmark's, in which compiling has ended.
