# Meeting a partial flood

**Problem.** With [heights](removal-by-heights.md), 1,000 removals a second from a random giant of 5 million accounts took a median of 2.55 s, against a goal of 2.5 s. With 50 million on the same eight cores they took 30 s, and at worst 59 s.
The first removal in a ring waited for its flood, and so would the first after every rebuild. The goal was 1.5 times as long for ten times the accounts.

**Outcome** (`f8cd6f3b`, `951bdedb` to `bc2374c9`). A removal waits only until about the square root of its work has been flooded, and the rest of the flood gives way to repairs and windows. Removals also show one window sooner.

0.6.0 and `eb41aa5e` took turns on an idle machine, three runs each, with [this command](../../../docs/benchmarks.md#removals-inside-a-giant). Each cluster of three nodes shared eight cores with its client. Every answer was exact.
The cells are the seconds until a removal was published, in each run.

| | 0.6.0: median | worst | Now: median | worst |
|---|---|---|---|---|
| Random, 5 million, after a warm-up of 12 windows | 24.5; 23.5; 22.5 | 33.5; 32.5; 31.5 | **1.55; 1.56; 1.55** | **1.57; 1.57; 1.57** |
| Random, 5 million, 40 windows from the first removal on | | | 1.54; 1.54; 1.54 | 2.56; 2.56; 2.54 |
| Random, 50 million, the same | | | **1.55; 1.54; 1.54** | **5.65; 5.66; 7.06** |
| Barely connected, 5 million, after a warm-up | 20.5; 25.5; 27.5 | 29.5; 34.5; 36.5 | 1.57; 1.58; 1.56 | 2.63; 3.55; 3.57 |
| Bitcoin OTC, 537 links a second, from the first on | 2.53; 2.53; 2.53 | 2.58; 2.59; 2.58 | 2.54; 2.54; 2.53 | 2.59; 2.58; 2.57 |
| CollegeMsg, 345 links a second, the same | 2.53; 2.53; 2.54 | 2.55; 2.57; 2.55 | 2.54; 2.54; 2.53 | 2.57; 2.58; 2.56 |

- Ten times the accounts have the same median. **Their worst, which is among the first removals, is 2.2 to 2.8 times as long,** where the goal was 1.5. The square root predicts 3.2. [Searches that peek](peeking-searches.md) have since cut that work, but not that time.
- A run of 333 windows with 5 million accounts at `bc2374c9` had no rebuild, a median of 1.52 s and a worst of 1.55 s after its warm-up. Ten minutes were not run again.
- The two real graphs got no links meanwhile, and their removals still take a window more than the others. We have not found out why.

## What the trace showed

The log's line for a repair and the [trace of passes](../../../docs/benchmarks.md#where-a-windows-time-goes) showed four separate causes.

1. Ends without a height paused for a fixed number of supersteps, and then searched up to a limit that grew with each try. Neither number knew how far the flood had got.
2. The flood ran beside every search, and made its supersteps last 100 ms in place of 3. With 15 million accounts, each repair took 1.4 s for as long as the flood went on.
3. Before a large flood began, every account was given an empty row. That took as long as there are accounts, with nothing else going on.
4. **2.55 s was not "the floor of this schedule",** as we had written. Every repair logged `waiting 1` and took a second. A window has one hold. Once a repair had missed its own, it took the next window's, so the next repair missed that, for ever.

## The options for the first wait

| Option | Cost | Verdict |
|---|---|---|
| Keep heights ready as rings grow | About 4 µs and 8 bytes for each account of a large ring, and again at each doubling, also in clusters that never remove. A backfill has no time to spare, so the first removal after one would still wait. | Not built |
| Give a new account a height from its first link | Nearly free, but every link between two new accounts starts a tree of its own. In a random giant those are a sixth of the accounts, and joining them is a flood again. | Not built |
| Make the flood cheaper | It helps by a constant factor, but 50 million accounts at 4 µs still take 25 s of eight cores. | Built, as a help |
| No heights: search from both ends | About the square root of the ring for each link, every time: 2.8 million messages for a batch among 10 million, by [the model](removal-by-heights.md#other-designs). | Not built |
| **Flood a part, and let the searches meet it** | About the square root of ends times accounts, once. Nothing for a cluster that never removes. | Built |

With `F` of `N` accounts flooded, a blind search in a well connected ring sees about `N / F`. For `E` ends, flood and searches together cost `F + c * E * N / F`, where `c` is the cost of a visit in flooded accounts. That is least at `F = sqrt(c * E * N)`.
For 1,000 links it is 14% of 5 million accounts, 4% of 50 million and 0.3% of 10 billion. So the wait grows three times for ten times the accounts on the same cores, and shrinks if the cores grow with the accounts.
`Coverage` estimates `F` from the count of a tree's rows that each partition keeps anyway. Where the graph is not well connected, a search gets too long, and then waits until the flood has doubled.

## What each change gained

Most of these are single runs on a machine that others were using, at times with half of its processor time stolen by the host. So counts are given where there are any. The counts are of `RemovalCosts random 5000000 1000 1` with `-Dspare=12`, and include the part of the flood that ran in the same passes.

| Change | Before | After |
|---|---|---|
| Ends wake by coverage, with `c` = 16, and a flood that nobody waits for gives way. First batch: supersteps of the search; lookups | 66; 2.6 million | 49; 1.2 million |
| The same, second batch: lookups | 912,000 | 259,000 |
| An end's first try stops after 4 accounts, not 32: accounts that one partition's searches saw before there was a tree | 8,400 | 3,100 |
| A giant's turns are sorted 32 slices at a time: the flood's messages in a superstep of about 100 ms, with 15 million accounts and a very busy host | 55,000 | 140,000 |
| All of that and the merge of repairs, with 50 million accounts: median; worst | 30 s; 59 s | 2.58 s; 5.95 s |
| No slice between two repairs, a sixteenth of one in a closed window, a hold from 32 spare supersteps in place of 48, and `c` = 48 | 2.58 s; 5.95 s | 1.53 s; 3.55 s |
| The worst lag in `SlowSuperstepsTest`, with a ring of 6,000: the first try of 4 accounts also while a flood grows | 1.89 s | 1.49 s |
| The same: the anchor is chosen after a 32nd of the ring, alone | 1.89 s | 1.84 s |
| Both | 1.89 s | 1.08 s |

**The merge.** In one window of four, a repair that began in the window before and now waits is dropped, if there is time for a whole one. The new one covers all marked retractions, and finds the old one's ways stored.
After that each repair has its own window's hold again. Extending the waiting repair would save a few supersteps, but links that it has confirmed may be among the newly removed ones.
In every window, a merge that turned out too slow would delay all removals, and could do so for ever.

**Memory.** Heights are rows, so the budget has always counted them. But a flood that nobody waited for took 8 bytes for every account whenever those fitted, and could so take the 13 that a later rebuild needs.
It now leaves that room, until a twelfth of the accounts have sparse rows, which cost more.

## What failed

- **The wrong guess: that a visit costs 16 flooded accounts.** A flooded account took about 4 µs, and a visit 35 µs, since each fetches its own blocks of the link store. Searches also saw four times as many accounts as they needed, because probes are under way when one finds the tree.
- **A limit of 16 times the average search** parked one end among 2,000, and the flood then went from 15% to 40% for that one. A search counts the accounts that it has only heard of, too. The limit is now 64 times.
- **Each partition judged by its own number of ends.** Some searched while others kept the flood running. All now use the largest.
- **A flood that fell just short was doubled.** A second batch with a few more ends than the first so reached the point where all accounts get rows, and waited 2.7 s for those.
- **One whole slice in a closed window was enough to lose the next hold.** It made the last pass's supersteps seem to cost 14 ms, so the next pass saw too few to spare.
- **Sorting wrote every turn twice, also where it gained nothing.** With a million accounts the disk grew by 93% in two minutes, where it had grown by 77%. Only partitions of over 260,000 accounts sort now.

## What is left

- Giving all accounts an empty row takes about 1.3 s for 50 million on eight cores, most of it to journal zeros. A large batch may still have to wait for that. The engine could record only a numbered table's new size.
- Sparse rows stay after that, at about 3 bytes for each account of the ring at most.
- **Several repairs at once** were not built. With heights in place a repair takes 40 to 100 ms of its window, so nothing waits for one. Before that, the processors are the limit and not the supersteps.
