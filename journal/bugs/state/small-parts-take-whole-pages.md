# A small node with many partitions was short of memory with almost no accounts

**Found by** a random load with retractions, on one node of 520m with 24 partitions (seeds 802 and 703).

**How it showed.** With about a thousand accounts, writes were refused for good after 79 and 111 windows. The budget read 138 and 143 of 138 MiB.

**Cause.** It was no leak. With tags and rebuilds, a partition uses dozens of tables and archives. Each has up to six arrays and logs, and each of those took a whole page of 64 KiB.

**Fix.** Small indexes, and the archives' lists of blocks, share pages (`PagePool.scraps`). Both seeds now end their 150 windows at 121 and 124 MiB.

**What is left.** After 414 windows and nine rebuilds, the first needed 136 MiB, so such a node is still nearly full. A tester's larger loads still fill nodes of 400m with eight partitions and of 384m with five: after 49 and 98 windows, where it was 13 and 36. Rows and logs keep their whole pages.
To start small, they would have to move as they grow, while queries read them without a lock. The manual's 2 MiB for a partition left retractions out, and it now gives both figures.

**Test.** `SmallPartsTest`. `RebuildTest.almostEmptyPartitions…` shows what is left.
