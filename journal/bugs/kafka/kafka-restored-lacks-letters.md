# After a restore of Kafka, invalid records had no letters

**Found by** the tester of the latest fixes (a model).

**How it showed.** A backup held 50 invalid records that were not read yet. The source read them and wrote their letters, and the restore then took the letters away. When it read them again it passed over 34.

**Cause.** A record that keeps its verdict was taken to have its letter still.

**Fix.** An old commit that no tool has touched shows that Kafka has gone back. The source then reads the judged records behind that commit before it opens the partition, and writes a letter for each invalid one. It does not do so after a mere reset, where the letters are still there.

The tester of Kafka then lost 84 of 100 letters with a backup from before the first commit. So a partition with no commit is now treated in the same way. The tester suggested a letter whenever an unreadable record is read again. But after a reset with other field options, that calls counted links invalid. This fix [did so too](kafka-lost-offsets-call-counted-invalid.md) at first.

**Tests.** `ForgetfulGroupTest.invalidRecordsGetTheirLettersAgainWhen…` and `…Though…`.

**Cost.** Those records are read twice. If only the commit went back, expired or was deleted, the letters are written twice.

**What is left.** Kafka had confirmed these letters and lost them, and the cluster keeps no list of the links that it has rejected. So late and denied links outside the 16 longest runs get no second letter. Nor do invalid ones, if a tool resets the offsets before a source has seen the restored commit. Two tests that are marked as known bugs show these.
