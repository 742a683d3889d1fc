# A sink at the wrong cluster stopped the right one

**Found by** the tester of clients and connectors, on 0.5.0, from a lead of the second tester of Kafka.

**How it showed.** Both sinks exited.

**Cause.** The second claimed the topic before it compared the cluster's id.

**Fix.** It also compares beforehand. That read includes uncommitted progress, since the first sink's open transaction would hold up any other.

**Test.** `KafkaSinkTest.aSinkAtAnotherClusterLeavesTheRightOneRunning`.
