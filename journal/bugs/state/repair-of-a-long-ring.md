# A repair in a long ring held windows for minutes

**Found by** the second tester of the core's answers (a model).

**How it showed.** A chain of 5,000 accounts with 1,000 links across lost 1,000 pairs. An empty window was unpublished after 90 s.

**Cause.** Every open case ran its race from the start in each superstep, with up to six paths through the tree. Nothing counted the paths, and nothing bounded a superstep's work.

**Fix.** A referee stops after about a tenth of a second of work, and leaves the other cases to later supersteps. Paths also count towards the work after which a repair is given up. This one is, and the retraction was applied after 10 s.

**What failed.** By my estimate, charging paths in full would give up the repair of a single link with a way round of 3,000. They count a sixteenth.

**Test.** `BoundedWorkTest.aRepairCountsItsLongPaths`.
