# A full restored cluster closed no window

**Found by** the tester of [the fix for stragglers in a replay](kafka-replay-forgets-the-grace.md) (a model), with real brokers.

**How it showed.** A window waited for one link behind 6 million others, which filled the budget. The link got in, and the watermark never moved.

**Cause.** `Convoy` took a cluster that is not ready for one whose restore has not ended, and closed nothing. But one that is short of memory is not ready either. The new wait made that easy to reach.

**Fix.** It asks whether the restore has ended, and so does `Beginning`, which had the same mistake.
The first guess was that the group's pace is stored before a window closes. A full cluster can refuse that key, so the close now comes first too.

**Tests.** `RestoredClusterTest.aClusterThatIsTooFullToStoreAGroupsPace…`.
