# After a restore, changes of a tag showed in windows from before they were written

**Found by** a tester of Kafka (a model).

**How it showed.** A source of tags ran before `go-live`. Its changes went into the restored cluster's first open window, so `?before=` showed a fraud before anyone knew of it.

**Cause.** A change has no time. On the manual clock it gets the first open window, which in a restored cluster is in the past.

**Fix.** There a change waits until the first open window has reached its record's timestamp, or until `go-live` (`ChangeDates`). A timestamp that is over a minute ahead counts as the source's start.

This was left open because that window never comes in a cluster that holds only history, and a backup did not tell the two apart. It always has: a window of the wall clock is due exactly at its end and grace.
A source with `--live` leaves a key that says the same. The restore stores the answer beside the places, so backups of 0.5.0 have it too.

**What is left.** A manual clock that followed the present by its links, or by a source of 0.5.0 (`OpenKafkaBugsTest.aChangeOfATag…`). Its backup is like that of a recent history whose watermark an operator moves, where a change could wait for good.
So is the backup of a window that closed before `go-live`, or under another grace.

**Cost.** Such a source delivers nothing while no window closes. It says so in its log.

**Tests.** `RestoredClusterTest.aChangeOfATagIsNotDatedBack`, `aBackupTellsWhether…` and `BackupIT.aRestoredClusterKnows…`.
As a known bug, the first one waited for the change to be committed while its window had not come. It now opens that window, and checks the same place.
