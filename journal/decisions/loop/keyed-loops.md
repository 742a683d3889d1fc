# A loop for one key, on top of the loop for one partition

## Problem

`Loop` hands a job a partition's rows of longs. That is right for the components job and wrong for a first job: PageRank on
it is about 100 lines of field numbers and bit casts. Users needed records and strings, at no more than 3 times the cost.

## Choices made on paper

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does the layer live? | in `api`, on the public `Loop` only | In the engine it could be faster, but cuts, recovery and the simulation would have had a second kind of loop to get right. |
| How are records read? | one composed method handle for each direction | Generated classes would inline better. Handles met the target, so they were not tried. |
| Where does a rewritten string go? | 32-byte chunks in a second table, keyed by slot and chunk number | Mutable bytes in the engine's tables meant a new undo log and a new stored format. Appending to an archive grows for ever. |
| How does a window's result go away? | a stamp with the window's number in each row | Tables cannot remove rows. The price is that a key keeps its room. |

A sum of doubles was a trap that reading the exchange showed. Each node folded its own tally first, so nodes could round one
total differently, and disagree on whether a loop has ended. Tallies are now folded in member order. A ragged grid still
groups them differently, so a partition that stops also tells the others to.

## Combining

The first version gave the user's combiner to the engine. On 8 shared cores and 20 million edges, BFS was then only twice as
fast as Flink: 5.9 s against 11.9 s. In a profile the engine's fold was the largest part of the job. It hashed each message
into a new table at the sender and again at the receiver, before the keyed loop looked the key up a third time.

Now a sender folds in a direct-mapped cache of 16,384 lines, and the receiver folds by the key's slot. The same change dropped
one copy of the input.

| CPU seconds | Before (one run) | After (the next four runs) |
|---|---|---|
| BFS | 14.8 | 8.5 to 12.7 |
| PageRank | 46.0 | 36.6 to 55.5 |

So BFS gained, and PageRank's gain is lost in the noise of a shared machine. The cache's size was not tuned. Touching the heap
beforehand took BFS from 12.7 to 7.4 CPU seconds in one pair of runs. The benchmark does not do it, because Flink's managed
memory is outside the heap and would not have gained.

Records cost about the same as boxed primitives, and both take about twice as long as rows. So the cost seems to lie in the
calls for each message more than in the method handles. docs/benchmarks.md has all six runs, with those that missed the
targets while the machine's load average was in the hundreds.

## Strings as keys

PageRank with keys such as `card:1234567` took 51 and 54 CPU seconds on 6 million edges, against 13 and 14 with longs, on six
busy cores. On 20 million edges it was 146 against 61, in one run. A third of a profile was the engine's fold, which messages
with bytes still go through, so the sender's cache was taught to hold such keys. That gave 55 and 50 s, and longs got slower,
so it was dropped. The rest is spread evenly over decoding each neighbour, encoding it again, hashing it and comparing bytes.
Only a dictionary that turns a loop's keys into numbers once would remove that, and it has not been built.

## A carried set for each key

A review tried to write the brief's own job with `KeyedLoop`, and could not: a value may not be a list, so a vertex forgot its neighbours after each window. Every graph example
treated a window as a graph of its own.

The engine has `Sets` on disk, which hold the components job's links, and they looked like the obvious base. But they are made to be read in batches, and a keyed function asks for one key's set in the middle of its turn.
So I timed the same label propagation three ways: 1.5 million random edges among a million vertices, a twentieth of them at three hubs, in 20 windows and four partitions, inside the test kit. The runs alternated on eight cores of their own, and all nine gave the same labels.

| The neighbours are in | Written as | CPU seconds, three runs |
|---|---|---|
| linked rows in tables (**chosen**) | a keyed loop | 15.4, 15.9, 17.8 |
| `Sets`, with one read for each key | a loop on rows | 33.9, 32.6, 38.2 |
| `Sets`, with one read for each round | a loop on rows | 14.4, 11.7, 14.4 |

The last two are short probes on rows, so they lack the keyed layer's own cost, which elsewhere doubles a job's time. They were not kept. One read for each round is the fastest, and needs little memory. But it must know beforehand whose sets will be read.
A keyed loop knows only who got a message, and most of those refuse the offer and read nothing. `Sets` also cannot say whether an added value is new, take at most 255 bytes for a value, and remove only in three steps. Tables give all of `java.util.Set`,
and the engine needed no change: cuts, rollback, standbys, backups and old windows work as for any table.

**The price is memory.** By the sizes of rows and index, which I did not measure, a member takes 22 bytes. A job with billions of edges still needs a loop on rows.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a member found? | by the slots of its key and its value, as one long | The value's bytes in each member's key would store a hub's name once for each neighbour. |
| How is a set walked? | a doubly linked list | With one link and a mark for removed members, a walk would cost all that a set has ever held. |
| Is it a kind of `Store`? | a class of its own | A store is a table of one value for each key to the HTTP calls and to `windlass run`. |

`GrowingComponents` is the example, in 49 lines with its imports. It propagates labels, so a merge of two giants rewrites one of them, which [contraction](propagation-or-contraction.md) avoids.

| Check | Result |
|---|---|
| Random calls against `HashSet`, with a crash between any two, and every window read back | equal, for numbers, texts and records |
| The simulation's random faults, against a search of the whole graph | 300 seeds were exact. An example that offered labels only to the window's own neighbours failed on the first. |
| Five real nodes from the release archive, 400,000 edges in 40 windows, against SciPy | All 40 windows were exact. There were five kills and five pauses of 5 s, nine of them before the closed window was published, and one kill of all nodes. |

## Types that only the components job uses

The same review counted 44 public types in `api`, and proposed an unstable package for six. Only three could go: `BackedUpInput`, `CoveringInput` and `RowLimit`. The manual of 0.6.0 names `LaterWindow`, `DueWindows`, `RowPacking` and `HeapGate`, so
programs may import them. `Headroom` and `Ends` are returned by core interfaces, and moving them would make a cycle of packages. For those, the Javadoc now says that few loops need them, and its first page starts with keyed loops.
