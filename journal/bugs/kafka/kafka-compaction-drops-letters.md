# Compaction dropped a dead letter that was still owed

**Found by** the tester of jobs and reads (a model), from the code.

**How it showed.** While the dead-letter topic is down, a source keeps only the offsets of rejected records, and reads them again later. If compaction had removed one, it got no letter, and nothing said so.

**Cause.** Only a move of the log's start was noticed. Compaction leaves a gap, as a transaction does.

**Fix.** A debt now lists the invalid records too, which it used to find by parsing them again. Each listed offset that no longer holds a record gets a letter with its origin and reason, and an empty value. Records that retention has deleted had the same fault, and get the same letters. The first attempt only logged the range, on the belief that more needed another format of commit. But `invalid` is just one more reason in a span.

**What was rejected.** Keeping the values: the source has no disk, and the cluster should not hold denied links. Stopping the source would make good links late for the sake of a rejected one.

**Tests.** `ChangedLogTest.anOwedLetterIsWritten…`, for compaction and for retention. Both fail if a gap gets no letters. The test that was marked as a known bug made its debt by hand, with no spans. These have the source's own code make it.

**Cost.** While the dead-letter topic is down, scattered invalid records fill pages in the cluster, as rejected links do.
