# A start forgot what a backup was holding

**Found by** the fixer of [the hold's length](backup-hold-too-short.md) (a model), who left a test for it. The input of retractions was a lead from the code.

**How it showed.** In the simulation. All nodes restarted during a backup, which called again ten minutes later, and got a 410. A backup of an earlier window that needed later retractions got one after just 30 s.

**Cause.** Holds were only in memory, and the voters repeated them. After a start, merges spared everything for a minute, but the tidying of input did not wait at all.

**Fix.** Each renewal also stores the hold in the metadata, with its end by the wall clock. A node that starts reads that, and until then treats every window as held. A wrong clock can only cost a 410, or some minutes of disk.

**Weighed and left.** Storing no time, and holding for eleven minutes from each start: voters that restart now and then would hand a hold on for ever.

**Test.** `BackupTest.aBackupsHoldOutlastsAStopOfAllVoters`, and `aBackupKeepsTheInputOfItsRetractions…` with a restart.

**Cost.** A read and a write of the metadata every 2 s of a backup, and a read at each start.
