# A record and its letter both counted in a replay

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** A record was denied after the backup. The account was allowed again and the letter was tried again. The replay accepted both.

**Cause.** A replay judges records anew, and nothing connected a letter with its record's new verdict.

**Fix.** Letters name their cluster and have a checksum of the value. An unchanged letter of another cluster is `invalid` if the replay sends its record (`RetriedLetters`). [The decision](../../decisions/restores/letters-through-a-restore.md) has the options.

**Test.** Six in `RetriedLettersTest`.

**Cost.** Two more headers. If the record is rejected again, its new letter must be tried again.
