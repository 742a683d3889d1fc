# After a restore of Kafka, new records were still passed over

**Found by** the tester of the latest fixes (a model), on a real broker. It is a gap in [the first fix](kafka-restored-skips-records.md).

**How it showed.** 50 of 50 new links were in no window and had no letter, in two cases. A producer went on from the backup's point, and wrote the same first record again with the same timestamp. Or retention had deleted the first new records.

**Cause.** A range of counted offsets was recognised by its first record alone, and was kept unchecked if that was deleted.

**Fix.** A range now has a checksum of its last record too, and that is asked first. Another record there, or a leader whose own epoch ends before it, shows that the epoch was used again. The first record decides only if a later leader has cut the epoch short. If it is gone too, or if an old commit shows that Kafka went back to before that epoch, nothing can tell, and [the source stops](kafka-reset-over-old-records.md).

**Tests.** In `ForgetfulGroupTest`: `newRecordsCountInARestoredKafkaThough…` (two), `soDoThey…` and `aRestoredEpochThatStartsAsBefore…`. All four fail if only the first record is compared.

**Cost.** 85 more bytes of a commit at most. A record that a producer writes again after a restore is a new record, and counts again.

**What is left.** New records are passed over if all this comes together: the epoch is used again, its first record is the same to the byte and the millisecond, a new leader ends it short of the old length, and a tool has replaced the restored commit. That log looks exactly like a truncated one.
