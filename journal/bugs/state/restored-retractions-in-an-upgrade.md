# An upgrade could lose names of restored retractions

**Found by** a reader of [the fix](restored-retractions-in-one-pass.md) that takes them in over several passes (a model), from the code.

**How it would show.** A cluster of 0.5.0 is restored with more pending retractions than fit a pass, and upgraded before their window. A coordinator of 0.5.0 publishes that window after its first pass, and the next
window can lift the fence before the other names have come. An owner of 0.5.0 starts again from the first row, and leaves behind a count by which an upgraded owner skips rows of the next window.

**Cause.** The split needs the owner of partition 0 and every coordinator to know it.

**Fix.** Until all nodes are upgraded, `LoopContext.isUpgrading` is true, and the first pass takes all rows, as in 0.5.0. A flag in the coordinator's batch would not do, since the next coordinator may be older.
Nor would the release that founded the cluster: one that is stuck for heap under 0.5.0 could then never get on.

**Test.** `BackupTest.duringAnUpgradeTheFirstPass…`. The loss itself was not shown on real nodes of both releases.

**Cost.** If those rows do not fit the heap, their window waits until the upgrade is finished.
