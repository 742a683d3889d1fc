# Kept windows filled the heap

Found by the review of the design (a model).

**How it showed.** With windows of a second and the default `--keep`, a node of `900m` ran out of heap at window 78,600 of the
day's 86,400, and again at each start.

**Cause.** Three things grew with the kept windows, in the heap and in no account. The report's script met only the first, because
it closes 200 windows at a time. On the wall clock each window has journal records of its own.

| What | For each window and partition | Now |
|---|---|---|
| `Marks`: how long each table and archive was | about 300 bytes | At most 512 of each stay in the heap. Older ones are packed, and spilled like other history. |
| `Extents`: where a window's records are, for the state's journal and for the input's | about 130 bytes each | Past 2,048, neighbours are joined. |
| The records that a replay has read, until it learns what is published | about 130 bytes | Past 4,096, the last one is replaced. |

My first version kept the packed marks in pages, where the budget would count them. `StateImageTest` rightly objected that history
must take no memory, and the budget would in the end have refused writes.

Joined extents of input are stored as bundles, which release 0.3.0 already reads as "these windows are somewhere in this stretch". A new field
would have made an older node export those windows as empty. An image now also takes the first extent after its window. Without that, a joined
extent that ends in an unpublished window would be left out, and a later trim of the journal would cut records of kept windows.

Images have version 12. Those of version 11 are still read, and their marks are packed as they are loaded.

**Tests.** `LargeStateTest.aDayOfSecondsIsKeptOnTheDisk`, `LargeStateTest.marksAnswerAlikeWhereverTheyAreKept`, `InputIndexTest`,
`StateImageTest.aLongHistoryReadsTheSameAfterReopening`. None of them noticed when the bound on a replay's records, or an image's extra extent,
was taken out. `LongHistoryTest` does.

**Cost.** Only with many kept windows. Opening an old window may read about 1 kB more from the disk for each table. Exporting one window's
links reads up to a 256th of the kept input, and input stays on the disk for up to a 256th longer.
