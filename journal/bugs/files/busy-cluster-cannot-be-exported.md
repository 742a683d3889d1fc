# A cluster with steady retractions could never be exported

**Found by** the tester of the operator's tools (a model), as a lead from the code.

**Cause.** The command refused while any retraction was pending, and on such a cluster one always is.

**Fix.** On the wall clock it waits for those that were pending when it began, and exports the latest window after that. At its end it says how many came since, which used to go unsaid. On the manual clock no window would close by itself, so it still refuses.

**Test.** `MoveIT.anExportOnTheWallClockWaitsForARetraction`.

**Cost.** None.
