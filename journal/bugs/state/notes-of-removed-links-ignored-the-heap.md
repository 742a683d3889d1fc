# Notes of removed links were written again whatever the heap

**Found by** the tester of removal (a model), by reading. It was not shown on a node.

**Cause.** When a removal took effect, each partition wrote up to 32,768 notes of later removals again, for each lane, in one pass. And a pair with a million kinds had a million equal notes, so its removal took a rebuild.

**Fix.** Notes are written again only if they fit the spare heap, and otherwise wait for the two archives to swap. A note that equals the last is dropped.

**Tests.** `NotesTest.unusedNotesAreWrittenAgainOnlyIfTheyFitTheHeap` and `ManyKindsTest.removingThemAllTakesOneSmallRepair`.

**Cost.** With a small heap, used notes stay for one removal longer.
