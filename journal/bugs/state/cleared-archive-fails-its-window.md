# Reading nothing from a cleared archive failed its window

**Found by** the tester of the record, on 0.5.0, with a loop of its own.

**How it showed.** A loop appended to an archive, cleared it, and read all of the empty `archiveBefore`. The engine threw at every attempt, and blamed the job.

**Cause.** Clearing moves the archive's start past the extent within which that view reads, and the empty range was copied from beyond the tail.

**Fix.** An empty range reads nothing.

**Test.** `PagedArchiveTest.whatCameBeforeAClearedArchiveReadsAsEmpty`.
