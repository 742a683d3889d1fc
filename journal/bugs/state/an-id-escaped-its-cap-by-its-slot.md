# An id escaped its cap through another id's counts

**Found by** a tester and a reviewer, which were models, in 0.7.0.

**How it showed.** With caps of 5 and 1, ids with the cap of 1 met the same two accounts, did not become full, and joined them. That hit 500 of 500 ids in reused rows, and a tenth of the new ids when two large windows closed at once.

**Cause.** The bound on neighbours and the cache of counted neighbours belong to a slot. `Census.count` skipped an account if the cache knew all its neighbours, taking for granted that the bound was within the cap. Another id with a higher cap had left both: a gone one, or one that a later window expected in that slot before the window was dropped from the shared loop.

**Fix.** The shortcut is gone. An account passes only if its bound, with what is added, is within its own cap. A stale bound is still an upper bound, so it costs one read and is then replaced.

**Other ways.** Resetting the slot in the sweep misses the dropped window. Counting only once the loop's windows are fixed costs every pass with caps a superstep or two.

**Tests.** `MeetingsTest.idsWithALowCapGetTheRowsOfThoseWithAHighOne`, and `newCappedIdsAreCountedForLoopsThatTheirWindowsDoNotShare`. The second needs a window whose own pass looks its accounts up in another order, which it does only if it is too large to ask about both ends at once.

**Cost.** One read of the bound for each sighted account.
