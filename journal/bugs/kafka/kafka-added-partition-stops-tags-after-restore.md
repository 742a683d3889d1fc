# A partition that was added after a restore stopped a source of tags

**Found by** the tester of [the fix for groups of 0.5.0](kafka-tags-of-0.5.0-pass-for-new.md) (a model), with real brokers.

**How it showed.** The running source said that the backup does not tell which records of the new partition it has.

**Cause.** That fix noted the topic's size only at the first partition without a place, which here was the added one.

**Fix.** It is noted when the group opens any partition.

**Tests.** `RestoredClusterTest.anAddedPartitionIsAlsoRead…`.
