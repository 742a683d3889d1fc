# A long chain was left to a rebuild that had no room

**Found by** a tester, which was a model, from reading 0.7.0.

**How it showed.** In a test, a link of a long cycle was retracted while the smaller of two partitions had room for a rebuild and the larger had not. It stayed pending for good.

**Cause.** Each partition judged by its own room whether the repair has a limit on supersteps. One gave the repair up as needing a rebuild, and such a rebuild is never called off.

**Fix.** The limit holds only while all partitions have room. A rebuild that follows from it gives way to repairs if the room goes again.

**Test.** `RepairProgressTest.aLongChainIsLeftToARebuildOnlyIfEveryPartitionHasRoomForOne`.

**Cost.** Such a repair is slow. It took 28,000 supersteps in a cycle of 1,400, and one in a cycle of 4,000 outlasted our patience of two minutes.
