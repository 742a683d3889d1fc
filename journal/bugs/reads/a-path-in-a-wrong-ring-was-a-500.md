# A path in a ring that was not mended yet was a 500

**Found by** a tester, which was a model, just after [the mending](../../decisions/state/mending-what-0.7.0-spoiled.md) was written.

**How it showed.** Between the recount and the rebuild's switch, a path through an id that had escaped its cap failed with a `NullPointerException`. In 0.7.0, so did any path across a wrongly joined ring.

**Cause.** The reader took for granted that binding links join any two accounts of a ring.

**Fix.** If it finds them apart, the reply is the 503 that says to ask again in a later window.

**Test.** `MendingTest.aPathAcrossARingThatIsNotMendedYetIsOutOfReach`.

**Cost.** None.
