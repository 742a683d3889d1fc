# A source ran out of heap at every start on a backlog in many partitions

**Found by** the tester of Kafka (a model). Release 0.3.0 has it too.

**How it showed.** 64 partitions had 12,000 records of 1 KB each. A source with a heap of 650 MB ended about 15 s after each start, and no offset moved.

**Cause.** Each partition could hold 16 MiB of records, and the consumer 4 MiB more. Nothing bounded the sum.

**Fix.** The partitions share an eighth of the heap, and a fetch is a quarter of a partition's share. The old sizes are the upper limits.

**Test.** `KafkaSourceTest.aPartitionTakesNoMoreThanItsShare…`, which fails with the old sizes.

**Cost.** With under 128 MiB of heap for each partition, fetches are smaller, and so are batches of large records. 7.4 million links in 32 partitions took 138 s with a heap of 1 GB, and 123 s with the old sizes, in single runs on four cores of a busy machine. Partitions that are added count from the source's next start.

**That was not enough.** A fetch's size counts compressed bytes, and a feed took all 8,000 records of a poll. The same tester ran a source out of heap with 64 partitions of 4 KB records, compressed 80 to 1. Headers were not counted at all.

A feed now takes records until its share is full, and the consumer seeks back to the first that it refused. It fetches again only when a quarter of the share is free. So an uncompressed fetch is never cut, and a compressed one yields at least as many bytes as it took. A bound on the sum over all partitions could have starved the one that a window waits for. A poll has 1,000 records, since it unpacks them before any feed is asked. `CompressedBacklogTest` failed before, for values and for headers. With a heap of 300 MB, a source now read 1 GB of such records from 64 partitions in 30 s.
