# The disk budget read 6%, and one crash stopped the cluster

**Found by.** The tester of the operator's tools (a model).

**How it showed.** Three full disks and three large ones gave no warning. With one large one gone, no ledger could be created.

**Cause.** The lost node was taken from the sum of all room, but not from the check that three copies find three nodes.

**Fix.** The budget that is shown, and warned of, places the copies without the roomiest node. That cluster now reads 100% before the crash.

**Not chosen.** Refusing writes by the same figure. Three new nodes would then not help a full cluster, and no refusal brings a fourth disk into being: with three disks that have room, a cluster waits for a lost node as one of three nodes does.

**Test.** `ForecastTest.threeDisksWithRoomTakeWritesButLeaveNoneToLose`.

**Cost.** The disk budget can read 100% while writes go on.
