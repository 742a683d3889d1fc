# The first links of an added Kafka partition were late

**Found by** the tester of clients and connectors (a model).

**How it showed.** Partitions were added while a producer replayed a history in order. About one addition in five made some hundred links `late`, all in the new partition.

**Cause.** The source took the list of partitions from its consumer, whose copy is up to 2 s old. In a replay, the known partitions move the watermark by hours in that time.

**Fix.** Each look asks a broker for the partitions, before and after it reads the bookmarks, and starts again if there are more. The list never shrinks. So a link that was written before a delivered one is in a partition that the look has. `--config` can no longer raise `metadata.max.age.ms`, with which a new partition could have stayed unread for all of `--max-hold`.

**Test.** `KafkaSourceTest.aPartitionThatIsAddedIsSightedAtOnce`.

**Cost.** One more call to Kafka in each look, ten times a second.

**What is left.** The broker that answers may itself be behind the controller. Kafka's clients offer no read that is sure to be current.
