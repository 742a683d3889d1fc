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
