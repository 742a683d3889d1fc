# After a restore of Kafka a source stopped, and its advice skipped new records

**Found by** the tester of the fixes to Kafka (a model). [The check of an epoch's last record](kafka-restored-still-skips.md) had brought it in.

**How it showed.** Retention had deleted the start of the leader's epoch, as on any old topic, and a snapshot lacked its end. The restored offset was 100, where a new epoch began. The source stopped and advised offset 200, which skipped 100 new links.

**Cause.** I had recorded the doubt as an offset, the old end of the range, so it covered records of later epochs. And I doubted an epoch that the restored commit itself named, which cannot have been used again.

**Fix.** An epoch up to that of a restored commit is trusted. Any other doubt ends at the epoch's last record in the present log, which a bisection finds.

The same tester found that a commit of an earlier build of this release, which has no checksum of a last record, made a source report a restore. A missing checksum now proves nothing.

**Tests.** `ForgetfulGroupTest.anEpochThatARestoredCommitKnows…` and `.theStopAfterAReset…`. `.aCommitWithNoChecksum…` fails without the rule on a missing checksum.

**Cost.** Up to 30 fetches for a range that is in doubt.
