# The mending put off a replay's retractions

**Found by** the tester of the fixes for restores, which was a model.

**How it showed.** A backup of 0.7.0 with caps was restored, and seven retractions were made again. The third to the sixth took effect a window later than they had, so four devices passed their cap and the rings differed for good.

**Cause.** `Mending` started a rebuild in the replay's first windows. No repair runs from the rebuild's weighing until its switch, which needs a window of its own (`Work.REPAIR`). Only one repair takes effect in a window, so the next ones stayed a window behind until two were merged. Ranges of time wait for a whole rebuild.

**Fix.** In a replayed window of a cluster with caps, that rebuild begins only while no retraction is pending, and is called off as soon as one is due. The job learns of the replay from `Superstep.isReplayed`.

| Option | Against it |
|---|---|
| Run the whole rebuild and its switch in passes before one window's input, with that window's retractions | I designed this first. But the links of the switch's window, and the readers of its merges, take the new forest "as the previous window left it", so that forest must be complete a window earlier. |
| Let a repair take effect in the window of the switch | A window would have two sets of pieces and heirs, which every reader of splits would have to compose. |
| Write the next window's tombstones early, so that the switch has them | The rebuild would have to run wholly after its window's last input, within 256 passes, at any size. |
| Put the mending off until `go-live` | A restored cluster that stays on the manual clock would never be mended. |
| Step back from the switch only, and keep the second forest | Ranges of time and large removals would still wait, and it needs new moves between the rebuild's phases. |
| **Call the rebuild off** | Chosen. It uses two moves that exist: a rebuild may begin again in any phase, and may end while it clears. |

**Tests.** `MendingTest.replayedRetractionsTakeEffectAsEarly…`, `MendingTest.aRebuildThatGivesWay…` with random retractions in every phase, and `SpoiledBackupIT.theReplaysRetractions…`.

**Cost.** The mending needs three replayed windows in a row without a retraction or an expiry. Until then, or until `go-live`, the replay has the wrong rings that the first cluster had. A rebuild that is called off has written its rows in vain, so from the fourth time on it pauses, for up to ten minutes of windows.

**What is left.** A rebuild of 0.7.0 that was running at the backup starts again, since it may be spoiled. Its retractions can so take effect later than in the first cluster. An id that fills meanwhile is [listed as in doubt](slow-retraction-filled-an-id.md).
