# After a restore, a watchlist's reader missed a change with no gap

**Found by** the second tester of clients, on 0.5.0.

**How it showed.** A watched ring grew while the reader was away. Its account was taken off the list, and the cluster was backed up and restored. The reader was moved past that window with neither the change nor a gap.

**Cause.** A gap was owed only for windows in which the list had watched something, and a backup leaves out the accounts that have left a list.

**Fix.** A reader that starts at or before the backup's window always gets a gap up to it. Carrying the removals in the backup was the report's lead, but would not help earlier backups, or clusters that are restored already.

**Cost.** A list that was really empty in those windows gets the gap too, since its backup looks the same. `BackupIT.aBackupOfFormat1…` had expected none, and now expects the gap and then the same event.

**Test.** `ResumedStreamsTest.aReaderFromBeforeTheBackupGetsAGap…`.
