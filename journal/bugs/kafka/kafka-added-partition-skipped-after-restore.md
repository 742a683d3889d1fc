# After a restore, a late reset skipped records of an added partition

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** A partition was added after the backup, and the reset was too late. The source stopped only for the old partition. After that remedy, 40 of 100 links were missing, with no letters.

**Cause.** `Beginning` took a partition that the backup did not know for one of a new group, which may start anywhere.

**Fix.** On a restored cluster, the backup lacks all of such a partition. The source stops at an offset past any record that could still count. If the backup knows the group, it also stops at deleted records.

**Tests.** `RestoredClusterTest.aResetPastRecordsOfAPartitionThatTheBackupDoesNotKnow…`.
