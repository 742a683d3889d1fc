# An added partition got no `end`

**Found by** the first tester of Kafka, on 0.5.0.

**How it showed.** For five minutes after a partition was added, a reader that waited for every partition's `end` applied no window.

**Cause.** The count came from the producer's cache.

**Fix.** It comes from the description that the sink [now asks for](sink-misses-deleted-topic.md) before each window.

**Test.** `KafkaSinkTest.anAddedPartitionGetsTheNextEnd`.
