# A Kafka source that was cut off from the cluster stopped all publishing

**Found by** the tester of clients and connectors (a model).

**How it showed.** One of two sources lost its way to the cluster and still reached Kafka. No window was published for as long as that lasted, whatever `--max-hold` said.

**Cause.** The source kept its partitions, and had committed batches that it could not send. The healthy source took those for a wait for the cluster, which does not count against the hold.

**Fix.** A source that has had no status from a node with a coordinator for 15 s leaves its group, and joins again once it has one. Counting the wait instead would have made the links late.
My first attempt was a shorter `max.poll.interval.ms`. That does nothing, because the source does poll between two failed looks.

**Test.** `KafkaSourceTest.aSourceThatHasLostTheClusterLeavesItsPartitionsUntilItIsBack`.

**Cost.** A rebalance after each longer outage of the cluster.
