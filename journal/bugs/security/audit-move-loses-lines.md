# Shipping an audit file lost the next second's lines

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `mv read.jsonl` to another file system, 7 of 145 reads were in no file, and no loss was counted.

**Cause.** The logs that are not synced looked at their path once a second. A move between file systems is a copy and a delete, so until then they wrote to a deleted file.

**Fix.** Every line looks first.

A line that is written between the end of the copy and the delete is still lost, and the node cannot see that. Writing the last lines again whenever the file is gone would double
them after each plain rename. The manual says to rename the current file first.

**Test.** `AuditTest.theFirstReadAfterItsFileWentToAnotherDiskIsRecorded`.

**Cost.** One more system call for each line.
