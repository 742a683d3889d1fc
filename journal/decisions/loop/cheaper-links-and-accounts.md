# Fewer messages for a link, and fewer bytes for an account

## Problem

After [the links that joined](the-links-that-joined.md), a link cost the loop about 870 ns and five messages. Four of those were a question and an answer for
each end, less repeats. An account took 24 bytes for its row, 4 for its undo head and about 6 for the index. The running window's hooks were also kept unpacked, in up to a
16th of the pages, because unpacking a block for each hook had cost 13 µs.

Unless a figure says otherwise, it is from `LocalRunner` on one thread, with 40 partitions. Its windows have 2.4 million generated payments, in five passes and a last one of 24,000
stragglers, with times up to a second out of order. The machine had 32 cores and a load average of 60 to 130. Old and new ran at the same moment, on two cores each.

## Messages

| Option | Verdict |
|---|---|
| Send every link to its `src`'s owner, and on to its `dst`'s | Two messages, and often no third, because the edge is then at its lower end already. But a hub's owner would get all its links. |
| The same, but ask once about each busy account | Built. One table of byte counters finds the accounts that are frequent in a partition's pass. It may name too many, which only costs a question. |
| The same for the last pass | Both ends are then known a superstep later, which the lag would pay for. So a partition with at most 4,096 links still asks about all. |
| Put only edges that share their lower end through the local tree | Built. The others gain nothing there. |
| Remember recent accounts' addresses at the sender | Not built. With 200 partitions a sender seldom sees an account twice, unless it is busy. |

**A fault on the way.** A busy account's links now reach the solver a superstep after the others, so it waits for them. If they were all dropped on the way, no message was left, and the
loop ended while the solver still held edges. That lost merges. The comparison with Kruskal's algorithm found it in 10 of 1,095 cases, all with one partition and a low bound on the remainder.
The solver now votes to go on, and a loop that ends with links left fails its window.

The simulation could not have found it. Its passes are so small that each went to the solver whole, so it had never run the hooking across partitions. It now draws the bound on the remainder.

## Memory

| Option | Verdict |
|---|---|
| Both values of a row in one long, or else in a cell of two | Built. An attached account's parent and hook fit, and so does a root that is its own label. Only memory is packed, so no stored format changed for it. |
| One undo head for 16 rows | Built. It takes half a byte for each row instead of four. A read of an earlier window passes over its neighbours' entries, so a reader keeps the last chain that it followed, and a scan follows each once. |
| An index that grows by 40% at 83% full, instead of by half at 72% | Built. A batch's probes are prefetched together, including the next cache line. |
| Read single fields from packed blocks, and drop the cache of hooks | Built. The last pass takes 39 ms of CPU for all partitions, against 30 with the cache and about 290 when whole blocks were unpacked. |
| Reach elements by address instead of through their page's segment | Built, where native access is allowed. In two pairs of runs a link took 621 and 662 ns with it, and 697 and 694 without. |

The row no longer names an account's former ring, which moved to its hook, and only marks that it had one. We first put that mark in bit 61. There it hid from the packing that rows come in two kinds, and the
forest took 16.6 bytes of journal for each account instead of 14.9. A cluster's count of bytes written showed it. The mark is now bit 0.

## One horizon for each pass

An edge skipped stored hooks only if it was later than every link of all earlier passes. Any overlap between passes therefore made it climb hooks of the whole window. But an account is joined to its parent by
the latest time of the pass that attached it, and its hook's row tells which pass that was. So each partition now keeps that time for every pass.

| Windows in 60 passes, on 12 partitions | ns for a link: one horizon; one for each pass | Busiest partition over the median |
|---|---|---|
| payments | 1,049; 734 | 1.57; 1.12 |
| most links merge | 1,790; 1,401 | 2.02; 1.30 |

We expected it to speed up the ingest of a sorted file too. With 6 million random links on three small nodes it did not: 39 s before and 38 s after.

## Results

Times were measured before the mark moved, and with one horizon.

| | Before | After |
|---|---|---|
| CPU for each link, ns, in three runs | 843; 866; 894 | 609; 902; 606 |
| The same on 200 partitions, with 9.6 million links | 901 | 623 |
| Messages for each link | 5.0 | 3.0 |
| Pages for each further account, from 6.8 to 9.1 million, bytes | 38.6 | 24.7 |
| Journal bytes for each new account | 32.0 | 29.8 |
| The last pass: supersteps; CPU in ms | 12; 30 to 36 | 12; 39 to 61 |
| A path across a giant of 4 million, ms | 0.76 | 0.45 |
| A history of 100 merges, ms: of a ring of 16; of that giant | 1.3; 90 | 0.7; 60 |

On three nodes that shared four cores, at 200,000 links a second with stragglers, two runs of eight windows each:

| | Before | After |
|---|---|---|
| Median lag, ms | 39; 44 | 34; 29 |
| The first window's lag, ms | 70; 70 | 38; 24 |
| The nodes' CPU for a window, s | 7.1; 6.0 | 6.5; 6.3 |

So the whole node gained nothing that these runs can show. The loop is about a sixth of its CPU at that size, and the runs are short enough for compilation to count. The slow first window, of up to 2.3 s, did not
come back in either build.

## What is still slow

**A huge window whose times are in no order.** Three nodes with heaps of 148 MB took random links over 5 million accounts, all with one time:

| Links | Before the links that joined | Before this change | After |
|---|---|---|---|
| 6 million | 32 s | 66 s | 46 s; 51 s |
| 20 million | 58 s, under less load | 242 s, likewise | 224 s |

We had blamed the unpacking of blocks. Reading hooks is now 14% of the Java samples, and the rest is flat: a pass takes about 30 supersteps, in which links climb one hook at a time, and the small heap's collector pauses for 15% of the
time. So the limit is the number of steps. For a file it could be avoided: `ingest` could sort a window's links by time and tie-breaker, with a horizon that holds both. That changes which links are in which batch, and so
what an interrupted upload may skip.

**A giant's history** still takes six times the 10 ms that it took before the links that joined. It lists up to 8,192 parts before it turns to scanning the window's hooks.
