# Damaged scratch space stopped a node if it held a batch of many windows

**Found by** the developers, who admitted it in the docs.

**Cause.** Damaged input is read from the journal again, for which the backlog must know how many records each window has. A batch's windows past the first 64 wait in bundles, and those counts were only in the damaged rows.

**Fix.** A bundle that goes to scratch space leaves its counts in the heap, packed. If it cannot be read back, it becomes parts that have their counts and fail when read, which is the case that was handled already.

**Dropped.** Reading the bundle from the journal in the background. Until then every count, pass and checkpoint would have had to leave out its windows.

**Test.** `DamagedScratchTest.damagedScratchOfABatchOverManyWindows…`.

**Cost.** A few bytes of heap for each window of such a bundle, which are in no account.
