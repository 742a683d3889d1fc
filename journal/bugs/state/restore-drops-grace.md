# restore-drops-grace

**Found by** the tester of the operator's tools (a model), at `03dcd21`.

**How it showed.** A cluster with `--grace 60s` was restored with the options that `verify-backup` printed. After `go-live` it rejected a link that was 20 s old as `late`.

**Cause.** `--for-backup` and the printed options each list what a backup sets, and the second list lacked the grace.

**Fix.** It has `--grace` now. A restore does not insist on it, since the grace may change at any start.

**Test.** `BackupFolderTest.aWholeBackupNamesTheClusterThatItNeeds`.
