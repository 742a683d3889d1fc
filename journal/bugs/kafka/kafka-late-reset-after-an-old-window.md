# A late reset goes unnoticed if thousands of windows followed the backup's

**Found by** reading. The manual admitted it, and no test showed it.

**How it shows.** The source skips links that the backup lacks, and does not stop. It does the same if retention has deleted them.

**Cause.** The ring of a partition's reach keeps about 3,000 windows. The backup of an older window has `?` for the reach, and `Beginning` then goes by the place alone, which is later.

**Not fixed,** for lack of time. An unknown reach should count as offset 0, as in `Memos.noteUnknownReach`. A reset with `--to-earliest` skips nothing that Kafka has.

**Tests.** `RestoredClusterTest.aLateResetIsNoticed…` and `soIsADeletion…`. They put the `?` into the backup, and do not run so many windows.
