# A repeated reset on a compacted topic counted every record twice

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** Compaction removed the last record that was read. A reset to 0 stopped the source, and the same reset again made 1,002 records give 2,001 links.

**Cause.** After it had asked, the source took any tool's offset for the first new record.

**Fix.** A bookmark has the latest timestamp among the records that were read. An answer that names a record before the first unread one, with no later timestamp, is refused, unless the log shows a loss, another record has taken the last one's place, or `--from offsets` is given.

**What was rejected.** Checksums of more records: compaction can remove them all. Refusing the same offset twice: after a restore of Kafka, the operator's first reset is often the right one. Checking timestamps after a truncation too: an existing test's new records have the old ones' timestamps, as those of a producer that sends its history again would.

**Tests.** `ChangedLogTest.aRepeatedResetCountsNothingAgainWhenCompactionHasTakenTheLastRecordThatWasRead`.
