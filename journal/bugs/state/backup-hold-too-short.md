# An outage of 80 s failed a backup that is to wait ten minutes

**Found by.** The second tester of the operator's tools (a model).

**How it showed.** With `--keep-links 10`, the node that a backup called was down for 80 s. The next page was a 410: later sightings had replaced the window's.

**Cause.** Nodes held what a backup needs for 60 s after its last call. A node that had just started, and so had missed the holds, also allowed only 60 s.

**Fix.** Both are one limit, `TimeLimits.BACKUP_HOLD_MILLIS`, of eleven minutes.

**Test.** `BackupTest.aBackupGoesOnAfterTenMinutesWithoutACall`, with and without a restart of all nodes.

**Cost.** Replaced sightings stay on disk ten minutes longer after a backup or a start, and so does the input of retractions after a backup.
