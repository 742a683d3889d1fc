# A source passed over new records after Kafka was restored from a backup

**Found by** the tester of the fixes to keys and Kafka (a model), from the code and then on a real broker. [The fix for resets](kafka-reset-counts-twice.md) had brought it in, and 0.3.0 does not have it.

**How it showed.** A broker was stopped and its folder copied. It took 100 more records, which were counted, and was then started from the copy. Of 50 new records none was counted or got a dead letter, and the source went on.

**Cause.** The cluster remembers the records that it has had by leader epoch and offset. Kafka never gives such a pair to two records, unless its controller forgets too. Both starts from the same files chose epoch 2, so the new records looked like those that had been counted.

**Fix.** Each range of counted offsets now has a checksum of its first record. A source that takes the ranges from the cluster reads that record again, and drops a range that starts with another or with none. One record is enough: the epoch that was current at the backup ends with the restore, so an epoch that is used again differs from its start. A batch that is repeated gives its checksum only if the cluster knows its bytes.

**What was rejected.** Checking only the latest batch cannot tell a restore from a truncation, after which the earlier records must still count once. The latest timestamp of the counted records fails with one fast clock, or with producers that set their own.

**Tests.** `ForgetfulGroupTest.newRecordsCountInARestoredKafka…`. `linksCountOnceAfterAResetIntoALogThatHasLostItsEnd` checks that a truncation drops nothing.

**Cost.** Up to 96 bytes of a commit, and up to 16 fetches for a partition after a reset. One record [turned out not to be enough](kafka-restored-still-skips.md).
