# After `go-live`, a starting node said `clock: manual`

**Found by** the tester of the operator's tools (a model).

**Cause.** Until it has heard a coordinator, a node knows only the clock that the cluster was created with. A node that is cut off may have missed the switch as well.

**Fix.** A node that cannot be sure of the cluster's progress gives `clock` as null, unless it knows of the wall clock, which is for good.

**Test.** `NewClusterIT.itNamesNoManualClockWhileItCannotKnowOfAGoLive`.

**Cost.** A program that reads `clock` has to allow for null, as it does for `first_open_window`.
