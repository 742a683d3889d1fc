# A node that had just restarted ignored a shortage

**Found by** `BudgetTest.partitionsThatFitNowhereWaitUntilANodeReturns`, after an unrelated change had shifted its timing.

**How it showed.** A cluster that was short of memory took one more batch just after a node's return. Running its window took a node to 102% of its pages.

**Cause.** A process takes any input until it has its first allowance. The coordinator works allowances out at most every 100 ms, and the node got its partitions before that.

**Fix.** In a shortage, the coordinator sends an empty allowance to any process that it has not yet reviewed. Refusing all input until the first allowance would be simpler, but would add refusals to every start of a node.

**A wrong guess, which showed a second bug.** My first trace asked for the status once more, which changed the run. That run failed in another way, at 104%. A returning node loaded three standbys because there was room, and
then six partitions that it was about to take over, which load whatever room there is. The three left the memory about 20 ms later. That bug is open. Counting the six in `Replicas.wantedPageBytes` should mend it, but was not checked on that run.
