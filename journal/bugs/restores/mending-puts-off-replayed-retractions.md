# The mending puts off a replay's retractions (open)

**Found by** the tester of the fixes for restores, which was a model.

**How it showed.** A backup of 0.7.0 with caps was restored, and seven retractions were made again. The third to the sixth took effect a window later than they had, so four devices passed their cap and the rings differed for good.

**Cause,** read from the code. `Mending` starts a rebuild in the replay's first windows. No repair runs from the rebuild's weighing until its switch, which needs a window of its own (`Work.REPAIR`). Only one repair takes effect in a window, so the next ones stay a window behind until two are merged.

**Why it is open.** We weighed these, and built none:

| Option | Against it |
|---|---|
| Finish the mending before the first replayed window | With caps, a rebuild takes several windows by design. |
| Put it off until `go-live` | The first live windows, which analysts read, would have the wrong rings of 0.7.0. A restored cluster that stays on the manual clock would never be mended. |
| Let a repair take effect in the window of the switch | That is the real fix. But from the weighing on, what is stored about split rings relies on rings that only grow, so it is no small change. |

Each window is still exact for the retractions that it says it has. A backup that is taken after the mending is not affected.

**Test.** `MendingTest.retractionsTakeEffectAsEarlyAsWithoutTheMending`, marked as a known bug.
