# A full cluster had no memory for two lost nodes

**Found by** a review (a model), from the guarantees.

**Cause.** Five nodes or more had come to carry on without any two, but the budget still reserved for one. A nearly full cluster then waited for a node to return.

**Fix.** Each worker must also be able to hold its even share among all but two. That is less than two nodes' partitions spread over their standbys, which would have made a fifth node lower the room of a cluster of four.

**Cost.** With eight partitions each, a node reserves for 14 in place of 10 on five nodes, 12 on six, and 10 in place of 9 on ten. From 18 nodes on nothing changes. A fifth node now adds the second failure, and no room.

**Test.** `BudgetTest.aClusterWhoseMemoryIsFullSurvivesTheLossOfTwoNodes`.
