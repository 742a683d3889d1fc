# An export without any link passed for whole

**Found by** the tester of the operator's tools (a model).

**How it showed.** The link store was turned on after ten links. The export exited with 0, and had twenty lone accounts.

**Cause.** An empty link store counted as complete if partition 0 had no account. Retractions asked the same question with the window's total.

**Fix.** The export uses `RetractionReader.lacksLinks`, and its own query is gone.

**Test.** `MoveIT.aClusterThatLacksItsLinksIsRefusedHoweverFewItHad`.

**Cost.** None.
