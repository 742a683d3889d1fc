# An old window could not be read after a day of steady growth

Found by the tester of limits and guards (a model).

**How it showed.** 6,000 merchants gained a customer in each of 1,400 windows. The export of window 0, of 102,000 rows, then got a 503 after 10 s.

**Cause.** A row's old value is in its first undo entry after the window. The only way there was its block's chain, from the newest entry: 16 rows
times 1,400 windows, on the disk, and again each time that a query came back to the block.

**Fix.** A row that changes often has that entry near the start. So `OldValues` scans the log forwards beside a long walk, and
whichever finds the entry first wins. The scan serves all later rows of the query. A walk that does reach its end is kept for the query. Skip pointers would
bound every read, but need a new format for spilled pages.

**Still open.** A row that has changed at some time, and then not for long, in a block of rows that change often, still costs one walk of the whole chain for each
query. So does a busy row beyond the first 24,000 that changed after the window. The merges of a window that changed millions of rows in no order
read 16 entries for each: 70 s for 8 million, on a busy machine.

**Test.** `LargeStateTest.rowsThatChangeInEveryWindowAreReadWithoutWalkingAllTheirValues`.

**Cost.** Up to about a megabyte of heap for each view of a table that makes long walks, which is in no account. A partition runs one query at a time.
