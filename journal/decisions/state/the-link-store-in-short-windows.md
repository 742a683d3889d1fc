# The link store in short windows

**Problem.** [The store](the-link-store.md) had been measured while it was young, in large windows, and with half of its links new. The target has windows of a second, and nine repeats in ten. The goals are 500 ns for a link, 130 bytes for a distinct one, and 20 ms for a page.

**Outcome.** A link costs 1,700 ns where it cost 2,600, so **that goal is missed by over three times.** Disk passes its goal at the peaks. A page meets its own at the median. [The last section](#a-last-try-and-the-limit) shows the floors.

## A day of one partition

`SetsBenchmark FOLDER 6250000 1250 86400` loads 19 million ends, adds a day of windows, and repeats ends evenly, which is the worst case. Each version ran three times in turn, alone on a machine. The old one did not finish its last six hours in time, so these are means of the first eighteen.
A link has two ends, and each is tidied and merged in two copies. Messages, ledgers and images come on top.

| | Add, ns an end | Tidy | Merge | ns for a link | Reading one key, µs |
|---|---|---|---|---|---|
| `32133f1f` | 152 | 42 | 528 | 2,580 | 256 |
| `bb89e698` | 102 | 11 | 357 | 1,680 | 195 |

Each change was tried beside the old version on a busy machine, once, for five hours of windows. Figures are shares of the old version's, with all changes above it, and are good to about a tenth.

| Change | Add | Tidy | Merge | Read |
|---|---|---|---|---|
| A bucket sort. The JDK's had found the sorted stretches and merged them, and so hardly used its vectors. | 0.94 | 0.96 | 0.86 | 0.98 |
| Packing in pairs through a `VarHandle`, flags by the word, and a cache of kinds | 0.76 | 0.99 | 0.84 | 0.99 |
| Small runs stay in memory, their merges share a file, and 24 files stay open | 0.66 | 0.21 | 0.64 | 0.45 |
| 32 runs to a merge, in place of 16 | 0.77 | 0.26 | 0.68 | 0.79 |

**The last shows no gain here, and costs reads most of theirs.** By arithmetic it saves one merge of six. But so short a run has only two or three merges of all runs, and those decide its mean. It was kept without a longer comparison.
With four ends in a window, a window's work fell from 47 to 22 µs.

## Why 500 ns is out of this design's reach

An end is merged five times in each copy: twice on its way up, and three times in merges of all runs, which keep the disk within half of the least. That is 20 merges of an end for each link, so each would have to take 15 ns. It takes 70, and no method has a tenth of that.
Sending merged runs to the standby would at best halve them. Merging all runs less often trades against the disk, which has no room to give. What is left is to store fewer sightings: times at one end only, or a filter for recent repeats.

## On a cluster

Two clusters of three nodes shared four overloaded cores, one without the store. Each loaded 1.5 links an account, and then got twice as many again, nine in ten of them repeats. `--keep-links` was 5. Figures are for each third of that, in one run, and the answers were exact.

| | 6 million integers, 15,000 links a window | 5 million UUIDs, 60,000 |
|---|---|---|
| The store's ns for a link | 4,490; 3,720; 1,920, with a profiler on its side | 1,020; 1,550; 490 |
| Its bytes for a distinct link, on average | 81; 122; 156 | 74; 123; 172 |
| A hub's first 1,000 links: median, p99, and a node's very first | 5.0, 10 and 71 ms | 7.7, 22 and 110 ms |

These disks had not levelled off. Partitions of 7 MB are smaller than a ledger, and the runs were so quick that a few seconds of replaced times count. In the day above, one copy peaked at 12 to 15.7 bytes an end, which makes 120 to 157 for a link.
By the same arithmetic, [exact backups](../../bugs/state/last-times-of-an-earlier-window.md) add about 70 to 90 bytes for each repeat within `--keep-links`.

## What went wrong

- **A start read more than its test allows.** Logged runs counted an eighth towards the next image, since they are only copied. But they must be read, and under repeats they are nearly all of the journal. At a half the test failed on three seeds of six, so they count in full. That costs more images.
- **A replay was quadratic.** Each record's spill went through all runs. With replaced times a journal can hold a day of runs before it is worth an attachment, and 30,000 windows took 40 s. They now take 6.

## A last try, and the limit

`5fb82bdc` has two changes. Repeats are no longer sorted a second time unless their kinds differ, and merged entries are packed while the cache still has them.
Runs on different cores differed by more than the gain, and showed none. So all three versions shared one core at once, on three cores. These are ns for a link, from `SetsBenchmark` with 1.25 million accounts, which is a partition of 200 workers.

| | Windows of 1,250 ends, 17,280 of them | Of 30,000, as with one minute; 720 |
|---|---|---|
| Before | 1,497; 1,431; 1,393 | 1,044; 1,460; 1,120 |
| No second sort | 1,404; 1,391; 1,335 | 954; 1,364; 1,072 |
| And packing at once | 1,382; 1,302; 1,321 | 941; 1,347; 1,066 |

That gains 5 to 10%, and **500 ns is still missed by two to three times.** Of 1,320 ns, adding both ends takes 190, tidying 110, and merges 1,020: about 19 at 54 ns.
By a profile, two fifths of a merge sort and fold. The rest unpacks, packs, checks and copies five columns.

| What else could be done, by arithmetic | Would leave | Why not |
|---|---|---|
| Merge the largest run in two ways, without sorting it | about 1,230 | Little, for a second way to fold. |
| One level of 90 small runs in place of two of 32 | 1,100 | Reads, and so repairs, take three times as long. |
| The standby takes merged runs from the owner | 810 | Each merge's bytes cross the network, which on small machines costs about as much. |
| A sort that cost nothing | 900 | |
| The last two together | 600 | This is the design's floor. |

At 400,000 links a second, the store takes half a core of the whole cluster.

**Disk is at its floor too.** An end of a link that was seen again holds a neighbour (31 bits here), two times in milliseconds (24 each), a kind and its key's step (5). That is 10.5 bytes, or 105 for two ends in five copies.
Unmerged repeats raise one copy to peaks of 13.1 to 14.1 bytes, or 131 to 141 for a link. Merging all runs twice as often would take a sixth off the peak, and add about 430 ns.
Only times at one end would lower both. Then every read of an account's links, and every `seen` of a hub, would need the other end's partition.
