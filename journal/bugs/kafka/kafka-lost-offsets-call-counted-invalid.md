# After a loss of the group's offsets, counted links got letters as invalid

**Found by** the tester of Kafka (a model). [An earlier fix](kafka-restored-lacks-letters.md) had spread it from restores to any partition with no commit.

**How it showed.** 100 links counted, the field options changed, and the group was deleted. The next source wrote 100 `invalid` letters for them.

**Cause.** The source read the judged records with today's options. Outside the 16 runs of rejected records that a memo lists, it cannot tell a counted record from an invalid one. The payment of owed letters made the same mistake.

**Fix.** Such a letter is `unconfirmed`. With no commit, the records are read again only if the memo's list is full. An owed letter is `invalid` only if the debt says that its record was rejected.

**Tests.** Three in `ChangedOptionsTest`, which failed before.

**Cost.** Records that really are invalid get those letters as `unconfirmed` too, with the parser's complaint in the detail. If the list was once full and has shrunk, a restore with no commit loses the letters that it had dropped.

**What is left.** A batch is repeated with today's options if it was unfinished, or was among the last before a reset or a loss of offsets. Its records that no longer parse are called `invalid`, though they may have counted. No commit or memo says which options judged a batch. `ChangedOptionsTest.theLinksOfABatch…` is marked as a known bug.
