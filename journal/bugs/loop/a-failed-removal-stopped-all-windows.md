# A removal that failed stopped all windows, for good

**Found by** the testers of removal and of limits (both models), in five shapes.

**How it showed.** After one small retraction, every attempt at the next window ran out of heap. A retraction cannot be withdrawn, and a restart did not help.

**Cause.** Each shape has its own wrong estimate, with its own entry. What made them permanent is that every attempt carried the same work. Smaller passes shrank only the input, and the count of lost repairs that should have started a rebuild was raised in the pass that then failed and was undone.

**Fix.** The engine tells the job that a window is a retry, and the job then takes in only the window's input. That attempt stores the count. [The decision](../../decisions/loop/the-last-resort-of-removals.md) has the rest.

**Tests.** `SetbacksTest` breaks parts of a repair and of a rebuild for good. `MixedRunTest.theSameHoldsWhileWorkRestsAfterFailures` makes random windows retries, and checks every read. `RetriedWindowsTest` and `PassScaleTest` have the engine's part.

**Cost.** A window whose input outgrows the heap beside such work takes one more attempt. Three more registers are stored, and a directive has two more fields.
