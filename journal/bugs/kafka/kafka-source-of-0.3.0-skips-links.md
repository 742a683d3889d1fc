# A source of 0.3.0 skipped links in a new or restored cluster

**Found by** a model that read what the documents admitted.

**Cause.** That source believes its group's offsets, whichever cluster got the records before them. It cannot be changed.

**Fix.** Its keys are `kafka-csv-` and a UUID. A cluster whose id this release has drawn refuses those with a 400, at which the source stops (`EarlierSources`). An upgraded cluster takes them, since that source must finish its batches there.

**What is left.** On the manual clock it may move the watermark to its committed time before it sends a batch. That call is like any other. The links before it then get letters as `late`.

**Test.** `SameClusterTest.aKafkaSourceOfRelease3…`. A real source of 0.3.0 stopped with that error and kept its offset. It had closed three windows first.
