# A move waited for a window that nobody closed

**Found by** `RetractedRunTest`, with seed 2006, before any release had the mistake.

**How it showed.** A node that had been left out came back, and had no partitions a minute later. The cluster did not report itself fully replicated.

**Cause.** A move that only evens out the spread waits up to ten minutes for the running repair. A repair takes effect only at the start of a window, and on the manual clock none may come.
We read this from the run's status. The seed passed again after other commits had changed its timing, so the fix was not tried against it.

**Fix.** On the manual clock, every move waits only as long as one for a node that has joined: 3 s, or 120 s for an old repair.

**Test.** `PlannedMovesTest.aMoveDoesNotWaitForAWindowThatNobodyCloses`, which fails without the fix.

**Cost.** On the manual clock a move can make a search start again.
