# No test bounded the journals that all nodes open at once

**Found by** the review of the design (a model).

**How it showed.** `42485be6` replaced `LargeClusterTest.aStartOfAllNodesLetsThemOpenTheirJournalsInTurn` by a test of each node's share, which left the voters out.

**Cause.** That commit [raised the limit and removed the turns](../../decisions/cluster/journals-together.md). The limit then held only with fewer nodes than it. A node also worked out its share once, at its start, so a cluster that had grown passed the limit.

**Fix.** The old test is back unchanged, beside the new one, and so are the turns. Shares follow each plan again. The limit stays at 6,144, so no real cluster waits for a turn.
