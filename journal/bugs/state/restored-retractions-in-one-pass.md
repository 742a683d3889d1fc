# A restored cluster published nothing if many retractions were pending

**Found by** the tester of the operator's tools (a model).

**How it showed.** A node of 400m accepted eight retractions of 100,000 ids and was backed up. It applied them, but a restored node of the same size failed their window for heap at every attempt.

**Cause.** As input they are split over passes. Restored ones are state, and partition 0 took all of a window in one pass, whose changes did not fit.

**Fix.** It takes about a pass's worth, and tells the coordinator through the total of `wakeAt` that the window needs another. Their windows are now due, so none is skipped: a later one's passes could lift a fence before its last names had come.

**What failed.** Further supersteps would not help, since a pass's changes are in the heap at its end. My first version stopped the coordinator: any `wakeAt` below -1 made it choose a batch without windows. A batch now always has its first. It also looked for the total by equality, where the plan knows it only by name. So a window in the middle of a batch was published after one pass, and names were lost. The test found that.

**Test.** `BackupTest.restoredRetractionsThatTakeSeveralPasses…`, which fails if the window is published after its first pass. The simulation has no real heap, so only the reported case on real nodes shows the stall itself.
