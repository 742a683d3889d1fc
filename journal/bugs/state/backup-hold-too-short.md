# An outage of 80 s failed a backup that is to wait ten minutes

**Found by.** The second tester of the operator's tools (a model).

**How it showed.** With `--keep-links 10`, the node that a backup called was down for 80 s. The next page was a 410: later sightings had replaced the window's.

**Cause.** Nodes held what a backup needs for 60 s after its last call. A node that had just started, and so had missed the holds, also allowed only 60 s.

**Fix.** A hold lasts eleven minutes, and the voters repeat it to all nodes while the backup does not call.

**Tried first.** Having a node keep everything for eleven minutes after its start. In `LinkStoreTest` the ledgers then took 2.5 times what is allowed, with no backup at all.

**Left then.** A stop of all voters [still lost the hold](backup-hold-lost-at-a-start.md).

**Test.** `BackupTest.aBackupGoesOnAfterTenMinutesWithoutACall`, with and without a restart in turn.

**Cost.** Replaced sightings stay on disk ten minutes longer after a backup, and so does the input of retractions.
