# The only batch of a leader epoch counted twice after a reset

**Found by** the tester of the latest fixes (a model). [The fix for restores](kafka-restored-skips-records.md) had brought it in.

**How it showed.** Kafka was restored from a snapshot that had half of a batch, and those 100 links counted twice. So did a whole batch after a reset with another `--kind`.

**Cause.** A memo is written before its batch has a verdict, so it had no checksum of that batch. The source took one from the log, but only if the cluster knew the batch's bytes again. A range with no checksum was dropped.

**Fix.** Each memo now ends with the checksums of its own batch. They are not in the commit, which has no room for those of 32 batches.

My first form put those checksums on the batch as the latest memo had it. If Kafka had cut it short by then, the last one was of another record, and the epoch counted twice. I found that by reading, and a test confirmed it.

**Tests.** `ForgetfulGroupTest.whatIsLeftOfAnEpochsOnlyBatch…` and `.aBatchThatWasCutShort…`. The first fails if a memo's checksums are ignored. My test of a reset into a compacted epoch had met the same fault, minutes before the report came.

**Cost.** 11 bytes of each memo.
