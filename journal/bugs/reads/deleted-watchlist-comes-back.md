# A watchlist that was deleted during a backup came back empty

**Found by** the tester of the operator's tools (a model), from the code.

**How it showed.** The restored cluster had the list, with no accounts and no owner. On a secured cluster any `read` token could add to it, and only an administrator could delete it.

**Cause.** The description names the lists that do not fit inside it, and each is fetched later. A node answered for a missing one with an empty list, so that the backup had a file for each name.

**Fix.** The node answers 404. `windlass backup` then drops the name from the description, and numbers the other files without a gap. The format is the same.
Skipping empty lists at the restore was rejected, since a real list can be empty and have no owner.

**Tests.** `WatchlistsTest.aListThatIsDeletedDuringABackup…`, `BackupFolderTest.aWatchlistThatIsDeletedMeanwhile…`, and the 404 in `BackupIT.aSmallNode…`. No test times a deletion into a running command.

**Cost.** The command of 0.3.0 fails with that 404, and must be run again. Backups that already hold such a list restore it as before.
