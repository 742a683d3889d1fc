# A small node with many partitions was short of memory with almost no accounts

**Found by** a random load with retractions, on one node of 520m with 24 partitions (seeds 802 and 703).

**How it showed.** With about a thousand accounts, writes were refused for good after 79 and 111 windows. The budget read 138 and 143 of 138 MiB.

**Cause.** It was no leak. With tags and rebuilds, a partition uses dozens of tables and archives. Each has up to six arrays and logs, and each of those took a whole page of 64 KiB.

**The first fix** let small indexes, and the archives' lists of blocks, share pages as *scraps* of 4 KiB (`PagePool.scraps`). Both seeds then ended their 150 windows at 121 and 124 MiB.
That was not enough. Larger loads still filled nodes of 400m with eight partitions and of 384m with five. Of 176 pages in four small partitions, 55 held rows, 39 the heads of undo logs, and 60 the ends of logs.

**Fix.** Those start as a scrap too, and are copied to a page when they outgrow it (`PageArray.startingSmall`, `PageLog`). Queries read them without a lock, so the scrap stays until its array is closed or its page is freed.
A reader that is still in it gets the values of a moment earlier, which the undo log already allows for. Files and images are as before.

| One node with eight partitions | Before | After |
|---|---|---|
| 1,000 accounts with tags and retractions, after 31 windows | 23.6 MiB | 2.2 MiB |
| The same after 300 windows, all kept | 31.1 MiB | 9.3 MiB |
| The large random load on 400m, seed 7209, whose other options were lost and are guessed | refused writes from window 40 | 253 windows, 598,000 links and 7 rebuilds |

**What was rejected.** A first page of sixteen scraps would never move, but puts a branch into every access of a row.

**Cost.** An array that has grown keeps 4 KiB more. An access has one check of its bounds, as before. Its speed was not measured.

**Tests.** `SmallPartsTest`, and `RebuildTest.almostEmptyPartitions…`.
