# After `go-live`, a starting node said `clock: manual`

**Found by** the tester of the operator's tools (a model).

**Cause.** Until it has heard a coordinator, a node knows only the clock that the cluster was created with. A node that is cut off may have missed the switch as well.

**The first fix, which was undone.** Such a node gave `clock` as null. The tester of clients and the tester of untested fixes then both showed [a worse bug](../kafka/kafka-restart-makes-future.md): a program that
compares `clock` with `manual` took null for the wall clock, left out `until`, and had valid links rejected as `future`. Our source was mended, but that of 0.3.0 runs against new nodes during an upgrade,
and lost 994 of 1,000 links. A stale `manual` harms no program: `until` has no effect on the wall clock, and a watermark gets a 409.

**Fix.** The field names the last clock that the node knows of, as in 0.3.0, and the manual says that a null `first_open_window` marks it as unsure. `windlass status` and the console name no clock then.

**Test.** `NewClusterIT.itTellsProgramsTheLastClockThatItKnows…`. It replaces the test that demanded the null.

**Cost.** None.
