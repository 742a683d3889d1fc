# Late links of an added partition were not restamped

**Found by** the first tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** 100 late links in a new partition got letters which said that their window had closed before the group began.

**Cause.** Each partition took its own first reading for the group's beginning.

**Fix.** The group's beginning has a key of its own. A group of 0.5.0, or one in a restored cluster, takes it from its first partition.

**Tests.** `HandoverTest.anAddedPartitionHasItsLinksRestampedFromTheGroupsBeginning`.
