# During the upgrade of a restored cluster, a watchlist's stream lost its gap

**Found by** the tester of the operator's tools (a model).

**How it showed.** Under a coordinator of 0.3.0, an upgraded node sent no `gap` for the windows before the restored one, or sent nothing at all.

**Cause.** The fix that made expiry a stored fact took the restore's window into that fact. Under a coordinator that stores none, a node went by its settings alone.

**Fix.** `Progress.keptBy` adds the restored window, by the rule that the coordinator uses.

**Test.** `ProgressTest.nothingBeforeARestoredWindowIsKept`, which failed before.

**Cost.** None.
