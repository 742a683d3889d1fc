# A node without partitions counted as checking its copies for a minute after each start

**Found by.** The tester of the operator's tools (a model).

**How it showed.** With three partitions on five nodes, a cluster took over a minute to settle, and a rolling restart that long for each such node.

**Cause.** The check of a node's copies gives way for up to a minute while the engine catches up. The engine said that it did whenever it had no loop ready, and a node without partitions never has one.

**Fix.** A member of the plan that has no partitions has nothing to catch up with.

**Test.** `StatusTest.aNodeWithoutPartitionsDoesNotPutOffTheCheckOfItsCopies`.

**Cost.** None.
