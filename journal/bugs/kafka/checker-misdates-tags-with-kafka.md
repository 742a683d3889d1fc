# The checker expected the wall clock's window for tags on the manual clock

**Found by** the model that [ran seed 603 again](../../decisions/kafka/sources-under-constant-faults.md).

**How it showed.** `windlass check local zones --clock kafka` failed `WINDOW_ORDER` 1,919 times, from its first change of tags on.

**Cause.** A change gets the present window on the wall clock, and the first open one on the manual clock. The checker's new rule asked whether the checker itself moves the clock. With `--clock kafka` the sources move it.

**Fix.** There a change must come after every window that was shown, and no later than the first that was not yet due. That upper bound is stricter than the old one by the grace.

**Tests.** `VerifierTest.whereKafkaMovesTheManualClock…` passes the first open window, and fails both of its neighbours.
