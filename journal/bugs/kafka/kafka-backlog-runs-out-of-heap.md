# A source ran out of heap at every start on a backlog in many partitions

**Found by** the tester of Kafka (a model). Release 0.3.0 has it too.

**How it showed.** 64 partitions had 12,000 records of 1 KB each. A source with a heap of 650 MB ended about 15 s after each start, and no offset moved.

**Cause.** Each partition could hold 16 MiB of records, and the consumer 4 MiB more. Nothing bounded the sum.

**Fix.** The partitions share an eighth of the heap, and a fetch is a quarter of a partition's share. The old sizes are the upper limits.

**Test.** `KafkaSourceTest.aPartitionTakesNoMoreThanItsShare…`, which fails with the old sizes.

**Cost.** With under 128 MiB of heap for each partition, fetches are smaller, and so are batches of large records. 7.4 million links in 32 partitions took 138 s with a heap of 1 GB, and 123 s with the old sizes, in single runs on four cores of a busy machine. Partitions that are added count from the source's next start.

**What is left.** A fetch's size counts compressed bytes, and one poll unpacks up to 8,000 records. The same tester ran a source out of heap with 64 partitions of 4 KB records, compressed 80 to 1. A bound on the sum must not starve the partition that a window or an unfinished batch waits for, and none was tried. `CompressedBacklogTest` is marked as a known bug.
