# Rejected records got no dead letters after a crash and a reset

**Found by** the tester of the fixes to keys and Kafka (a model), under load. [The fix for resets](kafka-reset-counts-twice.md) had brought it in.

**How it showed.** A source was killed and its offsets were moved back, five times. All 818,799 links counted once, but 3 invalid records never got a letter.

**Cause.** After a reset, only the 16 longest runs of rejected records are judged again. The others were passed over on the assumption that they had their letters. That is wrong for an unfinished batch, and for letters that were owed.

**Fix.** A source that learns of a reset from the cluster's copy of the commit writes both kinds before it opens the partition. It leaves out records before the new offset, so a reset is still the way past a letter that Kafka refuses.

**What was rejected.** Making them a debt of the new commit: a debt lies behind the position, and these lie ahead.

**Tests.** `ForgetfulGroupTest.anUnfinishedBatchGetsAllItsLettersAfterAReset` and `lettersThatWereOwedAreWrittenAfterAReset`.

**Cost.** A reset may write the last batches' letters twice. If the dead-letter topic is down then, the partition lags until it is back. Letters are not written if Kafka has also cut their batch short, or removed the last record that was owed one.
