# One export of a large window's merges, or its backup, ended the node

Found by the review of the design (a model).

**How it showed.** A window changed 8 million rows of one partition. A node of `900m` ran out of heap 1.4 s into the export. With
8 partitions it lived, and took 102 s.

**Cause.** Each page of 32,768 rows listed all of the window's changed rows, through a hash set of about 25 bytes a row.

**Fix.** `ChangedRows` has one bit for each entry of the window's undo log, set if that is its row's first. A page counts bits up to
its start, and reads only its own entries. The bits of the last four windows that were read are kept, softly, so the collector
takes them before the heap runs out. `PartitionView` gained `changedCount`, and `changedSlots` for a range.

The review suggested paging by position in the log. That needs no bits, but changes what a page's offset means between nodes of two
releases, and walks a chain for each entry to learn whether it is the first.

**Test.** `LargeStateTest.pagesOfChangedRowsTakeLessHeapTogetherThanAHashOfThemAll`. `VersionedTableTest` checks the pages.
Those still passed when the export or the backup asked for the whole list again, so `WindowMergesTest` and `BackupPageTest` were added.

**Cost.** The first page still reads the window's whole undo log once.
