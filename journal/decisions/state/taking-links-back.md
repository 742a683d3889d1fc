# Taking links back

**Problem.** Two junk hubs glued 17,517 rings into one, and nothing could undo that. The [link store](the-link-store.md) has every distinct link, but only with its first and last sighting, and its merges fold those.
A retraction removes the sightings before its `until`, which is the end of window U. It takes effect in a later window E, and no window before E changes. This entry covers the way from the request to the tombstones. The forest then [splits its rings](splitting-the-forest.md) by what is left.

**Outcome.** Exact against two oracles, in the simulation and on real nodes under faults. Three nodes take 1,000 requests a second, each applied in the window after its own.
Of 200 random runs none was found wrong, but two did not catch up in time and so were not compared.

## What the forest sees: two numbers

The first design (`0345b7913`) had a table of retractions in every partition, and tombstones that named theirs. At 1,000 requests a second that is 86 million rows a day, in each of 1,000 partitions.

Retractions take effect in order, so a set of them is just a time: all whose `until` is at most that. The contract lets one of accounts or pairs overtake one with `seen`, and the goal of small removals during an expiry needs that. So there are two *lanes*, and a `Cut` is two times.
A tombstone is its `until` and its lane. Each partition keeps two cuts, *marked* and *applied*. Only partition 0 knows single retractions, in sets of its own, which take no memory and have no limit on rows.

## Keeping the two sides of `until` apart

`seen` needs a link's last sighting before `until`, and a link that comes again needs its first after. Tombstones may take many windows to write, and merges go on meanwhile. These options were weighed on paper.

| Option | Why not |
|---|---|
| No merge takes runs from both sides of a fence | With a retraction in every window, and marking one window behind, nothing would ever merge. And a restored run has both sides. |
| Tombstones in runs of their own, placed at their fence | The same restored runs. |
| An epoch in each value | Repeats would never fold across epochs. |
| No tombstones for a hub's far ends, but a list of retracted accounts in every partition | Memory would follow the retractions, times the partitions. |
| **Merges go on, but do not fold across the time of a standing fence** | Chosen. |

That leaves one danger: once the fence is lifted, a merge could fold an earlier and a later span without the tombstone between them. Merges used to choose runs by size. They now take all runs from some age up to a window, and go by that window's fences.
One that cannot, because there are over 128 runs, folds nothing from before the latest fence.

Fences and the applied cut are rows of an ordinary table that comes with the sets. So logging, rolling back, images, backups and reading an earlier window needed no new code. A tombstone needed no new column either: it is an entry whose last time is before its first.
The new tables made a test of memory fail, since each empty one held a page for its index. Empty tables now take none.

**Purging** drops a span and its tombstone once no kept window is before E. That made two harmless things harmful. A copy that took in an attachment kept its own older runs, whose spans would have come back: it now drops them.
And it may believe that a window is kept which the attachment's writer had forgotten: pages say from which window on they are whole.

## A hub's links are in two places

One end of a link may have some sightings with its owner, and others with the neighbour's. The first design had every such entry ask the other partition, which sends a hub's owner 3 million questions.
But each sighting that a partition keeps for a foreign account is also in its own account's entry. So only own entries are judged, and only one whose account has the neighbour's mark asks. Those are few.
The foreign entry gets a tombstone unseen. That doubles the tombstones until a merge of all runs, and saves a read for each link.

## Before a loop has seen it

The id is U and a hash of the key, so it is known at the 202. The submission's key is that hash, so `GET` of a pending id is one look-up among the verdicts. Only the list reads partition 0's input, and only the stretches that have ordered records.

A backup must hold retractions of later windows than its own. Sending them again after the restore would lose them if the command died in between. They are instead the last pages of partition 0, as rows of an archive, so they are stored in the same step as all else, and no command changed.

## Last times that a backup lacks

A backup of an earlier window has only a bound for a link that was seen again. Refusing such backups would have ended `--window`, and keeping every kept window's times makes the disk follow sightings.
A bound is as good as the time for any `seen` that ends after it. So a store remembers its highest bound. An earlier `seen` gets a 409, or the state `failed` if it is an expiry or came with the backup.
That was [later replaced](../../bugs/state/last-times-of-an-earlier-window.md).

## Reading many keys

One thread, 18 million ends added, on a busy machine, one run each. Figures are µs for each key: with half of the ends new, and then with a tenth, which happened to leave far fewer runs.

| Keys in one read | Each block unpacked once | And only the wanted keys of it |
|---|---|---|
| 1 | 234; 42 | 161; 25 |
| 64 | 106; 30 | 54; 10 |
| 2,048 | 21; 12 | 11; 4.8 |

What is left is opening each run's file, reading a block of 8 kB, and walking its keys.

The same runs tried a sort without branches (`23908c605`): a merge from both ends for sorted stretches, and a radix sort otherwise. Merging went from 131 and 117 ns an end to 138 and 112, and adding from 70 and 104 to 76 and 105. That is noise, so it was dropped.

## Many small requests

Three nodes and the client shared four cores, with windows of a second and no other links. Each request named one pair that split a ring of three. In two runs of 15 s, the first on cold nodes, they took 911 and 999 requests a second on 3.5 and 3.3 cores.
Of every hundredth, the median was applied after 2.4 and 1.6 s, and the worst after 4.3 and 2.1 s. All sizes were then exact.

## The disk under steady expiry

Three nodes with three partitions took 20,000 new links among 200,000 accounts in each of 220 windows. Links expired after 15 windows, in every fifth, and five windows were kept. The last labels were exact.

| After windows | 40 | 100 | 160 | 220 |
|---|---|---|---|---|
| Ledgers, MiB | 98 | 84 | 97 | 115 |
| Local copies, MiB | 121 | 408 | 696 | 981 |

**The copies had not levelled off.** The store had, at 3 MB in each of the six. The rest is the old values and archives of 40 rebuilds. Those had expired, but are deleted by files of 64 MiB, and no log had filled its first.
The simulation's files are a few pages, so its test of this passes. Smaller files would change the format of local copies, and each stays open. That was left, and no run went on to the first deletion. [A later entry](retractions-at-size.md) mends it.

## What went wrong

- **A pass may end within a submission.** The first version read a retraction's rows as one piece, and the random runs failed the job at once. Each row now has its lane.
- **A checkpoint read a cleared archive as it is now,** and not as its window left it. Only the runs that keep four windows met that.
- **Expiry passed by the 409.** A request is refused on a cluster that lacks old links, but an expiry is made inside the loop. Such a cluster split rings that only its missing links held together. Reading the code found it, and no oracle could have, since none runs on an upgraded cluster.
- **A restore could leave half of a link.** Marking passed over links that had a tombstone of the same fence, to save work. But a backup may hold tombstones from after its window, in those partitions whose runs came from a later image. The other end was then never cut. The test met it in one seed of eight, once other changes had shifted its faults.
- **"The largest piece" has two readings,** before and after E's own links. The checker took the second and the forest the first, and they differed in 10 reads of one run. The forest now takes the second.
- **A hub that is named many times** would have been listed that often. That too was found by reading.
- **Expiries kept each other going.** Only the wish for a pass asked whether any link was left to expire. A pending expiry brought a pass of its own, in which the next was due. With a period of one window, every empty window ran a loop for ever.
