# A replay closed the present window for good

**Found by** the tester of the operator's tools in 0.7.0, which was a model.

**How it showed.** A cluster with windows of a day was loaded, went live and was backed up on the same day. In the restored one, an `ingest` closed today's window, and every further link of the day was late.

**Cause.** The restore guessed the cluster's clock from whether the backup's window had closed exactly when it was due. That window had been closed by the load. A changed `--grace` misled the guess too.

**Fix.** The backup's description has `live`. The copy of a live cluster passes it on during its own replay. The guess remains only for reading backups of formats 1 to 7.

**Test.** `ReplayTest.aBackupHasTheClustersClock…`, and `aMarkAheadOfTheClock…`, which now sets the flag where it had forged a commit.

**Cost.** Backup format 8.
