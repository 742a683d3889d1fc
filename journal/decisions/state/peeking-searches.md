# Searches that peek, and searches near the anchor

**Problem.** With [a partial flood](meeting-a-partial-flood.md), the first removals in a giant of 50 million accounts took 5.7 to 7.1 s, and those in one of 5 million 2.6 s. The goal was 1.5 times as long at most.
And on twelve machines one repair in 200 took 10 s, long after the flood had ended.

**Outcome** (`403be6fb`, `f745a002`, `2deebfe8`). The first removals send a third fewer messages, and the next two thirds fewer. **But they took no less time on a cluster, so the goal is still missed.** The slow repair's cause is mended but for a rare case. [The figures](#on-a-cluster) are at the end.

## Where the first repair's time went

The trace of a run with 50 million accounts, on a busy machine, had 80 supersteps of search in 5.3 s.

| Part | Supersteps | Messages | Seconds |
|---|---|---|---|
| Searches before there was a tree | 22 | 190,000 | 1 |
| The flood, to 2.2 million accounts | about 20 | 2.2 million | 1.6 |
| Searches for that flood | 35 | 900,000 | 1.7 |

A search had to see 23 accounts on average to meet the tree, and so to read the links of about eight. It read 150. Every probe read its account unless that was in the tree, and 32 to 64 were under way from the start.
The flood had been made seven times the square root to pay for that. The removals that came meanwhile were five batches, which needed a larger flood still.

**The wrong guess: that journalling the empty rows of heights was the cause.** That takes three passes of 0.6 to 0.9 s in a busy run. But the first repair does not wait for it, and later ones only lose a window.

## The options

| Option | Verdict |
|---|---|
| Keep a part of the flood ready in every large ring | Not built. It would remove the wait at any size. But every cluster would then run the passes for retractions and keep heights, also one that never removes. A removal just after a backfill would still wait. |
| Let the ends explore together, as a large removal's do | Not built. News of the tree needs two supersteps for each link of a ball's radius to stop it, and by arithmetic the ball has grown three to nine times by then. A search of its own stops at once. |
| Journal only the new size of the table of heights | Not built, since it is not the cause |
| **Ask an account for its height before reading its links** | Built |

Two thirds of the accounts that a search knows of are at its rim. A probe now only *peeks* at those, and a search reads a sixth of what it expects to see at a time. Until its root has answered, it stops after four accounts.
A search that does not even double with every second link does not peek, since it would pay three supersteps for each link of a chain.

These are counts of `RemovalCosts random 5000000 100 1` with `-Dspare=12 -Dpartitions=3`, which has the proportions of ten times the accounts and links. `c` is the cost of a visit in flooded accounts, which sets how far the flood goes. The counts include any flood that ran in the same passes.

| | First batch: messages | lookups | writes | Second batch: messages | lookups |
|---|---|---|---|---|---|
| Before, with `c` = 48 | 294,000 | 88,000 | 379,000 | 75,000 | 18,000 |
| Peeking, with `c` = 6 | 174,000 | 47,000 | 180,000 | 42,000 | 5,600 |
| The same, with half as many reads at a time | 176,000 | 47,000 | 180,000 | (flood) | |
| Peeking, with `c` = 3 | 157,000 | 38,000 | 205,000 | (flood) | |
| **Peeking, with `c` = 16** | 203,000 | 61,000 | 323,000 | 26,000 | 5,600 |

The last row's first batch includes ten supersteps of flood after its search had ended. 6 is best for one batch. But on a cluster the following batches then took 350,000 messages each, and left the flood no time, so 16 was chosen.

**The price.** In a barely connected giant the first search takes 226 supersteps in place of 162, since ends wake sooner and the flood rests while they search. Later batches are as before.

**What is left is not the search.** In a profile of the first 12 s of removals, flood and searches had a quarter of the nodes' processor time. The JVM's compilers had as much, and merges of the link store after the load had an eighth.

## One repair in 200

An end near the anchor has few lower accounts, and all accounts around it lead down through the end itself. Only a probe that is about as far away as the ring is deep can run down elsewhere, and it then needs as many supersteps again.
Meanwhile the search doubled its width, passed 16,000 accounts, and was handed to a region. A region follows no links down, so it read 6 million accounts until it met one of about ten lower ones.

Such a search now keeps 32 probes under way, and so goes deep first, for two supersteps for each bit of the ring's size. That holds for ends within one link of the anchor for every three bits: eight links among 50 million.
Among 200,000 accounts, with limits scaled down to match, 14 links near the anchor took at most 422 lookups. Before, six of them took 17,000 to 22,000, and two took 215,000. `RemovalsNearAnchorTest` holds that.

**What failed.** If nearly the whole tree leads down through the lost link, no probe finds another way, and the region is in vain. We kept ends within three links of the anchor from regions, so that they would plant a new tree instead.
But a large piece that is cut off right there looks the same, and then cost a rebuild, which `RegionTest` caught. The rule is last in `f745a002`. The case remains for two or three links of each tree.
An anchor with several branches of equal weight would have none.

## On a cluster

These are the runs of `4a7fd51f` that [the manual](../../../docs/performance.md#retractions) sums up. Four clusters ran side by side on 32 cores, and where 0.6.0 has a figure it took turns with this build. Every answer was exact. Each cell is the median and the worst in seconds, for each run.

| | Now | 0.6.0 |
|---|---|---|
| Random, 5 million, ten minutes without a rebuild | 1.53, 3.08 | |
| Random, 5 million, from the first removal on | 1.55, 2.73; 1.54, 2.56 | |
| Random, 50 million, the same | 1.56, **4.72**; 1.58, **6.06**; 1.55, **7.87** | |
| Power law, the same | 1.55, 2.58; 1.55, 2.67 | 2.55, 2.67 |
| Grid, the same | 3.55, 8.91; 2.69, 4.92; 2.57, 4.57 | 2.63, 5.03; 3.55, 7.05; 3.51, 6.50 |
| Barely connected, the same | 3.55, 5.55; **5.58, 13.51, with a rebuild** | 27.5, 36.5 |
| With the hub | 11.4, 19.5 | 26.5, 35.5 |
| With the bridge | 11.6, 19.5 | 28.5, 37.5 |
| A cycle | 20.5, 29.5 | 31.5, 39.5 |

- **Ten times the accounts have a worst that is 1.8 to 3 times as long,** where the goal was 1.5. That is the range that it had before. The first repair took 2.6, 3.2 and 4.4 s for 66 to 73 supersteps, so the same work varied much with what ran beside it.
  On a busy machine one run each went from 15.5 s to between 6 and 10 s, but the build before and after did not take turns on an idle one. Keeping part of the flood ready is the option that is left.
- The grid's first pair of runs is 1.8 times 0.6.0's worst, and the other two are below it.
- **The barely connected giant had a rebuild in one run.** We do not have that run's log. Its first search had grown from 162 supersteps to 226, and it may still count as deep for a while, so these changes are the likely cause. The earlier figure of 1.6 s left out the first ten removals.
- In the ten minutes, no search after the first took more than 24 supersteps.
