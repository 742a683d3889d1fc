# A running node was replaced by one that lacked the memory

**Found by** a tester of the fixes (a model), from the code, and then shown on real nodes.

**How it showed.** Three nodes of 1200m held four million accounts. One was replaced by a node of 424m, and the cluster refused all writes until that was started with more.

**Cause.** Only a retirement was checked against the budget of memory.

**Fix.** A newcomer tells its memory at its gate. The step waits, and says why, while that is less than both the old node's and what the budget needs. A dead node is still replaced by any, since its vote and its copies come first.
In the case above, writes now go on.

**Test.** `StepsTest.aRunningNodeIsNotReplacedByOneThatLacksTheMemory`.
