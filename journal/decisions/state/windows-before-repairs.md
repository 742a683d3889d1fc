# Windows before repairs

**Problem.** On [fifty machines](../loop/where-the-time-goes.md) a pass that was late had 8 supersteps without a repair, and 30 to 46 with one. A repair began every 5 s of the windows' time, and a pass covered two or three windows,
so the cluster hardly caught up. [Heights](removal-by-heights.md) added a second way to delay a window: a flood gave every superstep 32,768 entries in each partition, also those in which a closed window joined its links.
With 50 million accounts on eight cores, links were readable only after a median of 1.5 s, against 0.6 s with 5 million.

**Outcome** (`9b6b1137`, `0314b127`). While windows are late, no pass waits for a repair or begins a round of a rebuild, for up to 20 s. Floods and searches take slices in proportion to the supersteps that a pass has to spare.

## The wait

A repair changes the forest before a window's links, which wait for about 10 supersteps. That is a *hold*. A pass is *late* if it has no superstep to spare, or if a later window has closed and it cannot spare a hold.

| Option | Why, or why not |
|---|---|
| A late pass never holds | A cluster that is always a little behind would never remove anything. |
| Put off only a repair's beginning, as before | One that began before a failure still held the first window after it. |
| Let the search begin, and put off only the hold | A retraction that just misses it waits two pauses, and the waiting repair keeps partitions from moving off a slow node. |
| **Put off both, from the first late window or the last hold** | A cluster catches up first. One that stays late has one hold in 20 s, and in the search's time on top. |

In `LateWindowsTest`, 120 late windows with a removal in each have at most six passes of over 8 supersteps, and the first 15 have none. The same rule replaces the doubling pause of a backfill.
**The price:** a cluster that stays late shows a removal after 20 s or more, where it took 5 to 10 s.

A late pass still lasts up to six supersteps for a search that is under way, as many as its links usually need.

## The length of a superstep

The job cannot see time, but `spareSupersteps` is the spare time divided by what a superstep has lately cost. So a slice that is proportional to it regulates itself: long supersteps leave fewer to spare, which makes the next slices smaller.

These are the worst lags in the first windows of `SlowSuperstepsTest`, where a bad feed is the cluster's first retraction and a message takes 13 ms. The limit is 1.5 s. Each row adds to the one above, and each is one seeded run.

| Change | Worst lag |
|---|---|
| Heights as first switched on, with large removals in slices | 2.1 s |
| Slices of floods and of searches follow the spare supersteps | 1.9 s |
| Searches count the probes that are under way, and those that they may become | 1.7 s |
| *Tried:* half as many probes in a late pass | 2.1 s |
| An end without a height waits for the flood after 32 accounts, not 1,024, and only one search in each partition looks for an anchor | **1.2 s** |
| *Tried:* a search that is not deep must see eight times as many before it asks for a tree | 2.8 s |
| *Tried with that:* four times as many probes for each spare superstep | over 2.4 s |
| Instead, the anchor is the furthest account of the search, and waiting ends pause for as many supersteps as there are of them | within the limit |

## What failed

- **The wrong guess: that the flood made those supersteps long.** It was the searches that ran blind until the flood came: 378 ends sent 16,000 messages in a superstep. Slowing the flood made that worse, and fewer probes only made it last longer.
  What helped was not to search. A flood costs three messages for each account, once, and a blind search about five for each account and end.
- **The first rule for slices was too timid.** With a whole slice only from 32 spare supersteps on, the first removal in two giants of 2.5 million took 39 s and 556 supersteps, on a busy machine. The flood had about one core of eight.
  It now gets a whole slice from 8 on while a search waits for it, and otherwise from 16.
- **Supersteps that were held back did not count towards giving up.** On a cycle that let a hopeless repair run for 794 instead of 400. Each search now counts its own, and the oldest is never held back.
- **A flood that had used up its pass's heap left the repair spinning,** until its supersteps were spent and a rebuild began. Such a pass now ends.

## Not built: two repairs at once

One repair searches for all retractions that are marked when it begins, and those that come meanwhile wait for the next. A second one beside it would save them half a search on average.
That is nothing while a search fits a window's spare time. Where it does not, supersteps are dear, and a second repair would double the holds in just the cluster that cannot afford them.
It may pay with a hundred milliseconds for each superstep and windows that are on time. We have no such measurement yet. The cheap form would be a second `Background` track that only stores ways for the next repair.
