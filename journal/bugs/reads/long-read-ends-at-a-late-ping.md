# A long read failed when a node answered one ping late

**Found by** the tester of the fixes to memory and long reads (a model), on real nodes.

**How it showed.** A lookup that took many seconds got a 503 if the nodes that worked on it stopped for 150 ms now and then, as in a collection of garbage. In simulation it also did if one of them was lost.

**Cause.** A read leaves a node whose ping is 40 ms late, which suits a read of milliseconds. And the time for which a node had been at work counted against the read's 6 s of patience, so no further try was made.

**Fix.** A read that has taken 3 s leaves a node only once that is silent for 2 s, down or slow. The patience starts anew while a node is at work on a long try, and when a try gives way to the other holder.

**Tests.** `LongReadsTest.aLongQueryIsAnsweredByNodesThatKeep…` and `aLongQueryIsAnsweredThoughANode…`.

**Cost.** A long read takes up to 2 s longer to leave a node that has stopped. One whose tries keep failing after seconds of work goes on until its client leaves.
