# A suspended machine could use an old deny-list

**Found by** the reader of the project's records (a model). The docs had admitted it.

**Cause.** A node's copy is good for 6 s by the monotonic clock, which stands still while Linux is suspended. After waking, the node would accept links of an account that had been denied meanwhile.

**Fix.** The copy must be young by the wall clock too, which is set forward on waking. A step of that clock costs one read.

**Test.** `DenyListTest.aCopyDoesNotOutlastASuspendedMachine`, with a clock of its own. No machine was suspended.

**What nothing can tell.** If a machine is frozen with both its clocks, the node sees no pause. Only asking the voters for every batch would cover that.
