# The status did not name the full disk that windows waited for

**Found by** `OutOfPagesTest.windowsWaitWhileNoNodeHasRoom`, when other changes had shifted its seed 3. It failed on 4 seeds of 30.

**How it showed.** No node had memory or disk for its state. For a minute, `blocked_by` named a superstep, or said only "Node 1 is ".

**Cause.** A node with a damaged copy reports the partition and no failure, so the reason reached only its log. The test had passed whenever some other step failed for the same disk.

**Fix.** Such a node gives the reason as its activity, and the status counts it as a problem.
