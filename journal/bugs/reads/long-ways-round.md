# The search for a path had no bound after retractions

**Found by** the second tester of the core's answers (a model).

**How it showed.** 60 retracted links in a row each had a way round of 3,000. The path between the ends was a 429 every time, on an idle node.

**Cause.** `Detours` loaded all ways round before it counted the links of the path.

**Fix.** It stops at 30,000 distinct links, and answers `connected` without them.

**Test.** `BoundedWorkTest.aPathThatLongWaysRound…`.

**Cost.** Ways round that have more may overlap so much that the path itself is short. Its links are then left out too.
