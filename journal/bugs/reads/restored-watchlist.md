# restored-watchlist

**Found by** the review of the design (a model), at `03dcd21`.

**How it showed.** An account was added after window 100, and window 0 was backed up and restored. The account was on the list, but got no event for window 1, and
adding it again changed nothing.

**Cause.** A backup holds the lists as they are now, with each account's first window, whichever window it is of. The restore copied that number into a
cluster whose windows start again from an earlier one.

**Fix.** A restore lowers each first window to the one after the backup's, in both forms in which a backup holds lists. It is done there and not in the backup, so
that old backups are mended too.

**A sibling.** `POST /v1/restore/watchlists` stayed open after the restore had finished, and replaced a live list and its owner. Its check, `comesFrom`, stays true
for ever. Lists are now restored only while the coordinator's current record says that the restore is under way, and that is asked between reading the index and writing it.

**Tests.** `WatchlistsTest.aRestoredAccountIsWatchedFromTheWindowAfterTheBackupsAtTheLatest`, and `BackupIT` for the call after the end.
