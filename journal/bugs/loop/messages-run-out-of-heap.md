# A keyed loop's messages ran its node out of heap

Found by the tester of the engine's answers (a model).

**How it showed.** 6,000 edges at one hub made a count of triangles send 36 million messages. The node ended, and again at each start.

**Cause.** The mail spills to scratch files, but `Deliveries` reads a partition's whole round back into the heap, to sort it by key. Those rows were in
no account, and stayed until the loop ended, for all of the node's partitions.

**Fix.** They are freed at the end of the partition's turn, and are made through the [guard](propagation-runs-out-of-heap.md). A round whose
messages for the running partitions do not fit fails its window. Sorting them on the disk would let it finish, and I did not build that.

**Test.** `FullHeapIT.tooManyMessagesFailTheirWindowAndEarlierOnesStayReadable`.

**Cost.** A round with over 64 KiB of messages for a partition allocates their rows anew.
