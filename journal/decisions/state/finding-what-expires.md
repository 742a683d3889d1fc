# Finding what expires

**Problem.** An expiry went by the same repairs and slices as any retraction, but first read every stored link to find those that were due. So 100 links took 0.4 s of processor time among 1.5 million, and 4.3 s among 12 million. With an age of months and a period of minutes, nearly all work was that scan.
The aims: the time follows the links that expire, it keeps up with 100,000 a second at 15 billion links on 400 cores, and thirteen expiries leave well under three times the disk.

**Outcome.** The store remembers when each block next has anything due, and an expiry reads only those blocks (`3fbf6bba`). The same 100 links take 0.06 s at either size. One core with its share of the target expires 8,000 links a second, where it needs 250.
What an expiry costs is now its searches, and the floods and rebuilds that follow from it. [A run of thirty minutes](thirty-minutes-of-churn.md) shows those.

## The options

| Option | Why not |
|---|---|
| File each sighting under its time | A write for each of a million links a second, of which nine tenths are repeats. |
| Let one scan file the links of the next so many periods, as [planned](removal-by-heights-plan.md#expiry) | Every so often an expiry would still read everything, also where nothing expires. And the list is state, which five copies keep. |
| Store each block's earliest time in the run's index | An expired link stays in its block until `--keep` has passed and a merge has dropped it. So soon every block's earliest time is in the past. |
| **Remember, in the heap, a stretch of time in which a block has nothing due** | Chosen. It changes no format, and costs ingest nothing. It takes 16 bytes for each 1,024 entries, beside the index's 32. |

Only the last was built. It rests on one fact: the last expiry with the same ages has removed every link that was due by then. So the next has to look only for entries that came due in between, and those of expired links no longer count.
`Sets.findDue` gives their keys from each run by itself, and the scan then reads the whole past of just those links, and judges them as before. So a wrong hint can cost time, but cannot remove a link.

A block that is new, after a merge or a restart, is read once. That only unpacks it, and compares no runs. A change of the ages does the same to all blocks. Where over one entry in sixteen is due, the scan reads straight on, as it does for a request with `seen`.

**A hub's two parts need not have the same last time,** so its owner may not find a link that its neighbour's owner does. The owner that finds it therefore cuts both ends whenever it keeps a part of the other's.

## Measured

`ExpiryCosts`, in the tests of `cli`, runs the job in one thread on a random graph of mean degree 3, with its runs merged into files. It compares the count of rings with a union-find after each expiry. The machine was busy with other work, so the times are processor times.
The first expiry of each run floods the giant with heights, and is left out. The others are seven in a row.

| Links | Expiring each time | Reading all (`c98f95ac`) | Reading what is due |
|---|---|---|---|
| 1.5 million | 100 | 345 to 477 ms | 30 to 92 ms |
| 12 million | 100 | 4,210 to 5,009 ms | 33 to 168 ms |

**In proportion to the target,** one core has 37.5 million links and 25 million accounts, and an hour's expiry is 900,000 of those links. `ExpiryCosts 37500000 900000 3` at `dc52802d` took 219 s for the first, with its flood, and then 103 and 112 s. That is 3% of the hour, at 120 µs a link.
A flood comes again after a third of the links, and a rebuild after about as many, so those add about as much as one or two expiries in every fourteen. The rebuild was not in this run.

On a cluster of three nodes with eight idle cores, 360,000 of 15 million links expired each time, which is the target's hourly share. Windows of a second were closed on the manual clock, and the last count of rings equalled SciPy's. Eight cores need 2,000 links a second.

| | The first, with its flood | The next two | Their processor time | Slowest window |
|---|---|---|---|---|
| `dc52802d` | 16.0 s | 5.4 and 4.7 s | 36 and 30 s | 4.2 s |
| `571cbd94` | 16.6 s | 6.2 and 6.1 s | 42 and 38 s | 5.0 s |

That is 58,000 links a second or more. But there one window waited for most of each expiry. On the wall clock, in [the long run](thirty-minutes-of-churn.md), windows did not.

**Not measured:** all of these stores were in the page cache. At the target a core's store is about 650 MB, and a search reads about ten blocks for each link. If none were cached, that would be 2,500 reads a second for each core, by arithmetic.

In one run of 12 million links, the fifth expiry of 10,000 took 60 to 70 s in place of 5, because the giant was flooded anew long before it was worn. We did not find out why.

## Disk

A random graph of 600,000 accounts and 900,000 links on three nodes got 37,500 links an hour, with an age of 24 hours, and kept all its windows through thirteen expiries. Each pair of figures is one run.

| | Disk before; after, MB | Times |
|---|---|---|
| At first | 176; 438, and 165; 446 | 2.5 and 2.7 |
| One tombstone and half a note for each end, in place of two and one | 157; 408, and with the search above 167; 386 | 2.6 and 2.3 |
| Also a new flood after a third of the links, in place of a sixth (`0b5ff873`) | 159; 344, and at `83ef0016` 156; 347 | 2.2 and 2.2 |

**We had expected the first change to give most of it, and it gave little more than the runs differ by.** Listing the files showed why. Of the 220 MB of growth, about 115 were the old values and queues of three floods, and 30 were images that had just been written anew.

So we counted what rarer floods cost, with `RemovalCosts random 600000 7500 96`, which replaces four fifths of the links. These are for one batch, over the life of a tree, with its flood shared out.

| A new tree after | Batches for each flood | Messages | Lookups | Writes | Supersteps, median of the last six |
|---|---|---|---|---|---|
| ends for half the accounts | 22 | 520,000 | 107,000 | 114,000 | 37 |
| **as many ends as accounts** | 42 | 540,000 | 98,000 | 78,000 | 44 |
| no wear at all | 70, when a search gave up on the tree | 620,000 | 98,000 | 63,000 | 67 |

## Two more things that did not level off

**Notes.** The notes of removed links were dropped only when at most 32,768 later ones had to be written anew. If an expiry takes longer than its period, the next one's notes are always there by then. So the archive would have grown for good, and each repair read it from the start.
They now take turns in two archives (`Notes`). We found that by reading.

**A full cluster could not expire anything.** The budgets let links take all memory, and then neither a repair nor a rebuild had room. In the simulation a full cluster's expiry never took effect. While links expire, the job now reserves the room for a rebuild, for heights and for some moves (`dc52802d`).
Reserving the rebuild's 13 bytes alone would not do, since heights and moves would take them first. A cluster without `--expire` reserves nothing: it would lose almost half its capacity for integer ids, for retractions that may never come.

## Too small a reserve

The reserve for an extra node was once cut from 64 bytes to the 40 that one takes. `BudgetTest` then showed a small, full cluster whose expiry never took effect, for lack of room for a rebuild. With 64 again it passes.
So the reserve holds there with little to spare, and what uses up the difference is not known. Tables grow by whole pages, which is one guess.

**The reserve now has slack of its own,** 6 bytes for each row that a rebuild has yet to add. The old slack was part of the share for moves, and so was gone once they had been made. An extra node counts as 40 bytes again, and the whole reserve is 29.5 bytes for each account, where it was 25.
By arithmetic, a cluster of integer ids with `--expire` so takes 8% fewer accounts, and one of UUIDs 4%.

We could not repeat the failure. At `a3d8c599` that test passes with a slack of 6, 2 and 0, and the last is the reserve with which it had failed. So its margin is at least 6 bytes, and the cause is still unknown.
One hole is left, by reading: a repair may use all spare memory for its moves, the rebuild's share included. Keeping that share from repairs in a cluster whose links expire is the next thing to try.
