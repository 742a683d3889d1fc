# backup-too-large-to-restore

**Found by** the tester of the operator's tools (a model), at `03dcd21`.

**How it showed.** A node of 400 MB with 14 watchlists of 10,000 small integers made a sound backup, and a node of the same size refused it with a 413.

**Cause.** The description takes lists until their *stored* form reaches 900,000 bytes. As indented JSON those were 5.3 MB, and a restore reserves eight times its request.

**Fix.** `restore` sends the description without indenting, which also mends backups that exist. New ones put at most 50,000 accounts into it, so that a full deny-list fits beside them.
The other lists get files, as large ones always have.

**Test.** `BackupIT.aSmallNodeRestoresItsOwnBackupOfManyListsOfShortIds`.
