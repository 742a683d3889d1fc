# The docs' Python example fell behind while a node was silent

**Found by** the tester of clients and connectors (a model).

**How it showed.** With one of four nodes paused for 70 s, a producer of 10 batches a second fell 27 s behind, and over 500 of 800 links were `late`.

**Cause.** The example asked the silent node for its health at every turn, which took 0.4 s. The cluster allowed such a queue only 6.25 s.

**Fix.** The example asks once in 10 s while it has other nodes. And the cluster [waits for such a queue](../closing/late-behind-cut-node.md), so copies of the old example are not late either.

**Test.** `ClientsPartTest.aQueueThatKeepsMeetingARefusingNodeIsWaitedFor` for the cluster's side. The example itself is run only without faults. **Cost.** None.
