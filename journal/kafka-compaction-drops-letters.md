# Compaction drops a dead letter that is still owed

**Found by** the tester of jobs and reads (a model), from the code.

**How it showed.** While the dead-letter topic is down, a source keeps only the offsets of rejected records, and reads them again later. If compaction had removed one, it got no letter, and nothing said so.

**Cause.** Only a move of the log's start was noticed. Compaction leaves a gap, as a transaction does.

**What changed.** If offsets of the debt hold no record and the topic is compacted, the source logs how many, and between which offsets. It stays silent if it may not read the topic's settings.
`ChangedLogTest.whatCompactionTookOfOwedLetters…` shows it.

**Still open.** The letter is lost. Its record is gone, and a debt does not list the invalid records, so even a letter with only an origin needs another format of commit.
Stopping the source would make good links late for the sake of a rejected one. `ChangedLogTest.anOwedLetterIsWritten…` is marked `@KnownBug`.
