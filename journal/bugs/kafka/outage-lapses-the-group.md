# An outage of all of Kafka used up `--max-hold`

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** Kafka was down for longer than `--max-hold`, and another sender went on. All 20 links that a producer had buffered were late.

**Cause.** The group's writer was renewed at the end of each look at the partitions, and those looks failed. [The earlier fix](kafka-outage-drops-the-hold.md) had only lengthened the time-out.

**Fix.** A thread of its own renews the writer while no broker at all answers. It does not while any does, so a wedged source or a broken topic of offsets still frees the windows after `--max-hold`.

**Test.** `BrokerOutagesTest.theGroupsWriterIsRenewed…`.

**Cost.** Windows wait for as long as Kafka is down, or as a running source is cut off from all of it. A source that was started during the outage [needed another fix](restart-in-an-outage-lapses-the-group.md).
