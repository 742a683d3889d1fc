# One lookup in yesterday's window held up other reads and publishing

Found by the tester of limits and guards (a model).

**How it showed.** One lookup of 10,000 accounts in an old window got a 429. For 15 to 30 s other reads were refused, and a window took 14 s.

**Cause.** The query was [slow](old-window-unreadable.md), and ran on after its caller had gone, with its partition's turn and its read lock.

**Fix.** That read is now quick. And a long walk through old values asks, every 32 entries, whether its caller still waits. So it ends within the caller's 3 s.

**Still open.** A query is not cut into slices. One that is slow for another reason, such as a job's own code, still holds its partition until it returns.

**Test.** `LargeStateTest.aLongReadStopsWhenItsCallerHasGone`.

**Cost.** None that I know of.
