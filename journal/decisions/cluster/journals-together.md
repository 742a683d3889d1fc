# Taking over journals together, and not mapping images

## Problem

After a zone of 1,000 nodes was killed, a few nodes took 10 s to open a ledger. We had suspected a time-out. But the four that the status named after the first second, 54, 432, 495 and 873, were all on one machine,
whose host took 4.4 of its 8 cores just then. The median machine lost 0.14. In the start of all nodes, the last ones were all on another such machine.

The engine made that worse. Only 256 nodes had a turn at once, in the order of their numbers, so some of that machine's began last. Each then opened one journal at a time, in about ten round trips.

## Options

One JVM played all workers, with the real catalog and clients, against five real voters that shared two cores. It made each takeover's reads and five writes, without bookies. A further client wrote a lease.

| Nodes and journals | At once on a node | Seconds | Failed calls | Longest write of the lease, s |
|---|---|---|---|---|
| 195 and 3,120 | 1, as before | 5.4, 5.8, 6.7, 6.8 | 0 | 0.6 |
| | 8; 16 | 3.8, 4.3; 3.6 | 6, 2; 0 | 0.8 |
| | **8; 16, and waiting writes share a transaction** | 2.6, 3.3; 2.9 | 0 | 0.5 |
| 995 and 5,970 | 1, without turns | 11.2 | 0 | 1.1 |
| | **All 6, sharing** | 8.2, 9.7 | 0, and 49 in a first run on cold voters | 1.3 |

So even voters of 0.4 cores keep a coordinator, which is replaced after 1.8 s. The turns are gone, and each node has a fixed share of 6,144 journals (`42485be6f`).
They [came back](../../bugs/testing/turns-to-open-journals.md) for clusters with more nodes than that limit.
On real machines only [the prototype](a-thousand-nodes-again.md#taking-over-journals-together) had run when this was written.

That prototype had three faults, found by reading it. Large writes together could pass the megabyte that a voter takes. It called the client under its own lock, which a closed client calls back under another.
And its wait could not be interrupted. `CombiningZooKeeperTest` checks each write's own outcome, also while voters are paused and killed. A write may now wait one round trip for another, but never the coordinator's.

## Mapping images does not pay

Loading takes [about 105 ns an account](a-start-of-all-nodes.md#where-the-time-goes), and begins while the node waits for its plan. Two billion accounts on 1,000 nodes are 0.2 CPU-seconds each, of a start of 5.
Fifty million on a node are 5 CPU-seconds, which is the most that mapping could save at the target's size.

A small C program compared both ways on 512 MiB in the page cache, three times each in turn. Either must check every byte, since a damaged copy may change no answer.

| | Read into huge pages | Mapped privately |
|---|---|---|
| Open and check | 0.51 to 1.59 s | 0.13 s |
| The first 500,000 random writes | 0.01 s | 0.55 s |
| A read that depends on the last, from then on | 290 ns | 510 ns |
| Independent reads | 12 ns | 17 ns |

Our real load of that much takes about 2 s, so mapping would save two thirds of it. But the first windows would pay for the faults, and every later climb to a root would be 40 to 75% slower for want of huge pages.
Images would also have to be unpacked and hold the index, which [we had left](../state/smaller-and-rarer-images.md) for its writes. It was not built.
