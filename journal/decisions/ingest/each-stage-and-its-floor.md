# Each stage of a link, and its floor

**The goals were missed.** At `741c3625` a link costs 49% of what it did in 0.4.0, against a goal of 25%. With the link store it is 57% against 40%, and with UUIDs 54% against 33%.
[Performance](../../../docs/performance.md#processor-time-for-a-link) has the method and every run. Those shares had been 69, 85 and 60% before the changes below, and 62, 73 and 59% after them, at `2f872da4`.
**Little of that last step is a gain.** No change aimed at it: on the later day 0.4.0 took 6,184 ns in place of 5,206, and this release 3,042 in place of 3,221.

First byte to published takes 6.2 to 7.6 times the union-find, against a goal of 1.2. That goal is 0.2 s for a window, in which eight cores have 680 ns for a link. So it follows the table below, and needs every stage within about twice its floor.
Only a request of five links meets its goal, with 15% against 20%. That is at full speed, with five times as many requests as 0.4.0 got, so that both had about as long to warm up.

## The stages

These are ns a link without the link store, as medians of three runs. The floors are for integers. Joining's is a prototype's on one thread. The others are computed from bytes and cache misses: 0.35 ns for a byte through a
socket, 0.57 for a synced one, and 10 for a miss among many.

| Stage | 0.4.0 | Now | Now, UUIDs | Floor | What was tried |
|---|---:|---:|---:|---:|---|
| HTTP and decoding | 179 | 111 | 557 | 10 | [Decoders](every-way-in.md) and [earlier compiling](lukewarm-code.md). About half is Jetty's handling of the request, which stays. |
| Input log and preparing | 142 | 36 | 77 | 5 | [Cheaper checkpoints](every-way-in.md), and one hand-over less. |
| Ledger client | 211 | 103 | 228 | 25 | One thread less, and one copy less. |
| Bookies | 438 | 267 | 583 | 75 | [Large entries are written once](../storage/a-file-for-each-ledger.md), and gathered in one buffer. Half is the kernel. |
| Messages | 640 | 327 | 810 | 35 | [Sizes of frames](cost-of-a-link.md#what-did-not-help), [relays and pooled buffers](../loop/a-cheaper-loop.md), earlier compiling. |
| Index, of owner and standby | 574 | 270 | 479 | 40 | [Cache lines](../state/an-index-of-cache-lines.md). Narrow stores and filling by counts lost. |
| Entry, and reading rows | 265 | 208 | 721 | with the index | [Loading ahead, and narrower ends](../loop/a-cheaper-loop.md). Filtering without branches lost. |
| Joining | 972 | 623 | 1,129 | 94 | [Loading ahead](../loop/a-cheaper-loop.md), [fewer passes](../loop/the-size-of-a-pass.md), [fewer supersteps](../loop/a-window-in-six-supersteps.md). |
| State journal and standby | 279 | 130 | 330 | 10 | Faster packing. A record is shipped just as it is stored. |
| Images | 256 | 84 | 157 | 0, as a cache | Faster packing. [Rarer ones and raw pages](../loop/a-cheaper-loop.md#what-did-not-help) cost more elsewhere. |
| Voters and catalog | 592 | 155 | 397 | near 0 | [Fewer writes](cost-of-a-link.md). Under 10 a second are left, so this follows time and not links. |
| Coordination and timers | 580 | 186 | 564 | near 0 | Earlier compiling. It includes the packing of input. |
| Collecting | 344 | 191 | 618 | 0 | [Five sets of flags](lukewarm-code.md#the-collector), and a larger heap. |
| Compiling | 611 | 354 | 1,528 | 0, in the end | [Less of it](../loop/compiling-less.md), and then [more on purpose](lukewarm-code.md). |
| **All** | **6,184** | **3,042** | **8,180** | **about 300** | |

A quarter would be 1,550 ns. The loop and the index alone take 1,100, so all the rest would have to be within about twice its floor. The link store adds 500.

## Each change by itself

The first four are of one warm thread. The others are of five nodes on four cores of a busy machine.

| Change | Where it shows | Before | After |
|---|---|---|---|
| Packing (`6245e9eb`): ids of 63 bits are copied whole, a column's range is sought only if a sample says that it can save a bit, and kinds are ordered in one pass | a link, ns | 15 to 20 | 5 to 7 |
| | a table's row | 18 to 26 | 9 to 11 |
| | a row with a UUID | 57 to 79 | 52 to 59 |
| | unpacking a link | 7 to 10 | 4 to 6 |
| The ledger client's callbacks run on its I/O thread (`1291eac4`) | that stage | 113; 111 | 98; 98 |
| A bookie sizes a request's buffer by its length, in the same commit | gathering requests | 10; 15 | 7; 7 |
| [Earlier compiling](lukewarm-code.md) (`7ba1dade`) | samples in code that is not optimised | 20% | 10% |
| Placeholders are ruled out by one word (`7e5f3bb9`) | that check, for UUIDs | 29 | 9 |
| A record is copied straight into its entries' buffers (`4078c5a1`) | a copy that took 9 ns for UUIDs | | not timed |
| `components` sorts its labels by radix, seven bytes at a time (`f61662b2`), in one pair of runs | the sort; the command, in s of processor time for 5 million text links | 17.4; 74 | 2.4; 61 |
| `ingest` sizes a batch by the one before (`80e6dcd2`) | growing, which took up to 7% of the command | | not timed |

Hooking, which no change touched, was also 6% cheaper in the two later runs of the ledger client. So its gain may be only half of what it shows.

## What lost

| Tried | Result |
|---|---|
| The index's entries read and written as 16 bits, and not as parts of longs | 59 and 48 ns a key, against 52 and 43. We suppose that a wide load waits for the narrow store before it. |
| A growing index filled by a byte of counts for each line, without reading the lines (`0078c5eb`) | 54 and 64 ns a standby's row, against 68 and about 62 |
| The rows of stored hooks loaded ahead, for times in no order (`2992b367`) | Reading hooks took 7.4 and 7.9% of the loop, against 7.9 and 8.2. |
| Shallower inlining, to compile less | Compiling stayed at 460 ns, and the index took twice as long. |
| Inlining only still smaller methods, and no profiles of types | Compiling fell from 470 to 395 ns, and the whole did not. |
| The nodes' compiler flags, a smaller young generation or the parallel collector for `components` | 56 to 71 s of processor time for 5 million text links, against 60 |

## What was not built

| Idea | Its most, by the profile | Why not |
|---|---|---|
| Direct writes of large entries | 45 ns, and up to 280 more where a virtual machine's memory is fresh | Records are not aligned, and small ones share the file, so direct and cached writes would mix in one file that fencing rests on. Standbys would read from the disk. |
| Large bodies without Jetty | 55 ns | It would repeat the rules on pace, memory and holding windows from the first byte. |
| A body read into one array of its announced size | 8 ns | A slow sender could then hold 16 MiB for a few bytes. |
| An own protocol for appends | about 100 ns | It would have to replace BookKeeper's change of a failed bookie. |
| One state record for a node and pass | about 80 ns | A partition could no longer be fenced and handed over by itself. Small records already share their syncs. |
| Input taken in the order of arrival | 160 ns, for UUIDs only | Nodes would still cut at different times, and the latest sets the horizon. |

## Other ways in

One run each of `741c3625` on eight cores, beside two others, with the link store and `--windows 7 --warm-up 3`. So the JVMs were colder than above, and the figures compare only with each other.

| | The nodes, ns a link | Of that, HTTP and decoding |
|---|---:|---:|
| Binary integers | 5,611 | 127 |
| The same with shuffled times | 5,693 | 125 |
| The same with TLS | 5,877 | 272 |
| CSV of integers | 5,676 | 335 |
| JSON lines of integers | 5,932 | 458 |
| CSV with ids of 20 bytes | 7,650 | 440 |
| CSV with UUIDs. Its neighbours were lighter, and it is below all three runs above, so it understates the gap. | 6,347 | 404 |

For a file of 5 million random links with ids of 20 bytes, `ingest` took 13.9 s until they were published, and 3.1 µs of its own for each. `components` took 20.7 s, and 14 µs for each, which is the worst gap left.
In its profile the loop had a third, compiling over a tenth, and sorting the labels a quarter, which was mended. [The Kafka source](../kafka/what-limits-a-source.md) takes 3.5 µs.

Earlier, we made one run each on those four cores. Each is given as a multiple of its own loop's stages, since the machine's load varied.

| | Before | Now |
|---|---|---|
| Binary integers | 4.1 | 3.6 to 3.9, in four runs |
| With TLS | 5.8, with one window less of warm-up | 4.5 |

So TLS adds 15 to 25%, where it added a third. The cipher itself takes under 80 ns, and much of the rest was its lukewarm code. Shuffled times cost 2,998 ns beside 2,852. JSON lines with ids of 20 bytes cost 5,024, of which
344 are HTTP and decoding.

| A request of five links, µs | Before | Now |
|---|---|---|
| At full speed | 523 | 387 |
| At 1,000 a second | 3,261; 3,509 | 3,238, of which 800 are compiling |

At a low rate nothing is shared, and only waiting would change that. A wait that gathers requests at 200 a second and node would hold a few producers that each await their answer to that same rate. The cost falls by itself
as the load rises.

## What could still be large

- **Fewer hand-overs.** A batch still passes about a dozen threads on up to five nodes, and each finds its caches cold. A client that sent it to its key's owner would save a hop and four copies.
- **Less allocation.** A link allocates about 1 KB, which costs the collector's share, and much of the loop's waiting for memory.
  Outboxes have a fifth of it, the link store's entries and their sorting nearly a quarter, and no other place over 5%. Making arrays took 8% of the loop on fifty machines. So with no allocation at all a link would save about a tenth.
