# A reset forgot a leader epoch that had only aborted records

**Found by** a tester of the fixes for 0.4.0 (a model), in one of three runs.

**How it showed.** Over 16 epochs after a reset, another one stopped the source at records that it had known.

**Cause.** Such an epoch's range has no checksums, and was dropped as absent. The gap made all before it [unknown](kafka-reset-over-old-records.md) once it left the list.

**Fix.** The range is kept if the log has those offsets, and still no record in them.

**Tests.** `ForgetfulGroupTest.anEpochOfAbortedRecords…` failed before. `.newRecordsCountWhereARestoredKafka…` and `.soDoThoseThatCome…` check that new records at those offsets count.

**Cost.** One fetch for such a range after a reset.
