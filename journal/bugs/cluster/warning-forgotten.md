# warning-forgotten

**Found by** the reader of the project's records (a model).

**How it showed.** A cluster at 85% of its memory lost its coordinator, and the warning went away.

**Cause.** While a node is down the forecast no longer allows for losing one, so the coordinator shows the last warning from when all were up. Its successor had none.

**Fix.** The warnings travel with each node's allowance, and a new coordinator starts from those that it last heard. A node that restarts and at once becomes the coordinator has heard none.

**Test.** `BudgetTest.aWarningStaysWhileANodeIsDown`, which now also kills the coordinator.
