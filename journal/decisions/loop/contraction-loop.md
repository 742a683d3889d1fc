# The shape of the contraction loop

This is the first design. Its phases were [later overlapped](fewer-supersteps.md), and its hooks [later chosen by time](the-links-that-joined.md).

At 200 nodes a superstep costs about 10 ms even when empty, and at five nodes the cost is CPU for each message. So the
loop had to take few supersteps and few messages, with no partition receiving a giant's or a hub's traffic. Figures are
from `LocalRunner`, measured as in [propagation-or-contraction.md](propagation-or-contraction.md).

## Edges move, except at a crowded root

Two designs were weighed on paper, and only the second was built.

- **Edges stay, and their holder asks and proposes.** A round is two supersteps and up to four messages for each edge.
- **An edge moves to its lower root**, which hooks and passes the losers on. A round is one superstep and one message.

The second funnels a low-ranked hub's edges to one partition. The usual cure is to rewrite each local component as a
star before sending. That breaks the link behind each edge. Take the path v - x - best, rewritten as (v, best) carrying
link v-x and (x, best) carrying link x-best. If the second is later dropped as redundant, no stored link reaches best.
So edges are only ever rewritten by real hooks. A partition with more than three edges for one root sends the best and
holds the rest until it hears where that root went. Holding is the same step as climbing from an account to its old
root, so the two share one channel, and deep climbs overlap with hooking.

With 1,600 partitions and 24 million links a window, one eighth of them to a new hub, three windows took 30, 24 and 24
supersteps. The busiest partition did 1.30, 1.28 and 1.24 times the median's work.

## Rank by the bit length of the size

Ranking by exact size lets a chain of ever larger rings hook into one long path. The bit length allows at most 35 such
steps, ties are broken by a hash, and it fits in the spare bits of an address. The price is that the survivor may be
just over half the size of the largest part.

## One partition finishes the tail

Four windows for each bound, 40 partitions; the median, and the worst in brackets.

| Edges left for one partition | Payments: supersteps | Busiest | Chain of 200,000: supersteps | Busiest |
|---|---|---|---|---|
| 0 | 24.5 (35) | 1.01 | 57 (61) | 1.04 |
| 2,048 | 23 (29) | 1.01 | 37.5 (38) | 1.09 |
| **16,384** | 22.5 (28) | 1.02 | 28 (29) | 1.63 |
| 131,072 | 22 (22) | 1.19 | 23 (24) | 3.52 |

It halves a chain's supersteps. On payments it saves only two, fewer than we expected, because the solver must first
trace the hooks above its edges. We chose 16,384: at full size a partition has about 15,000 links of its own, so a
larger remainder would make the solver the busiest by far.

## Where the time goes

One warm payments window, 2.5 s of CPU: 0.11 s to ask about endpoints, 0.91 s to find or insert them in the owners'
tables, 0.41 s to turn the answers into edges, 0.34 s to hook, 0.25 s to jump and 0.41 s to attach. The profile is flat,
and mostly loads from hash tables and rows. Loading 128 keys' buckets and rows ahead of inserting them, tried in a copy
of `KeyedRows`, cut the 0.91 s to 0.71 s. Text ids of 20 bytes took 1.5 to 1.6 times the CPU of integers, and 72 bytes
of heap for each account.

The cost follows the links and not the graph: 1.0 µs of CPU for each link at 11 million accounts, and 1.0 to 1.2 µs at
95 to 100 million, in windows of 4.8 million links.

In a fresh JVM the first two windows took 31 s and 18 s of CPU. We did not separate compilation from first touching the
heap.

Not tried: shortcuts to the root, which would save climbs but cost 8 bytes an account out of a budget of 48, and
looking endpoints up while the window is still open, which the loop's interface does not allow.
