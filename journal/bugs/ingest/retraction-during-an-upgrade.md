# During an upgrade, an upgraded node still dated a retraction before its links

**Found by** the tester of the fixes to retractions.

**How it showed.** With one of two nodes upgraded, a hub was retracted through that node. The retraction was `applied`, and the hub still joined 21 accounts.

**Cause.** A node of 0.5.0 cannot be searched, and as the owner of partition 0 it ignores the window that the search has found.

**Fix.** An upgraded node answers 503 while any partition is on such a node. A node of 0.5.0 still takes retractions by its own rule, which the manual now says.

**Test.** None in the build, which has no second release to run. The tester's case was run again with both releases.
