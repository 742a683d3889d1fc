# Small disks filled up, and one crash then kept accepted links from being published

**Found by** the tester of the operator's tools (a model). [The first fix](disk-budget-ignores-a-lost-node.md) only made the budget warn.

**Cause.** The budget leaves a tenth of every disk for input that has been accepted. But copies were placed at random, so while three large disks had room, the small ones were filled to the end.
With a large one lost, no third disk could take a ledger.

**Fix.** A node at its limit gets no new copies while three others have room, by the list that already spares slow nodes. When one of those three is lost, the budget refuses writes, and what was
accepted is published on the tenth that was kept.

**Dropped.** Refusing writes as soon as only three disks have room. It keeps the same tenth free, but three new nodes would no longer help a full cluster, which is promised.

**What is left.** If something else has filled the small disks, there is no room to keep, and no refusal would make any. The budget reads 100% then.

**Test.** `NearlyFullDisksTest`.

**Cost.** The three large disks take all new copies a little sooner.
