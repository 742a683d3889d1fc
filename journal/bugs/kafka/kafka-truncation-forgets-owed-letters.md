# An unclean election took rejected records before they had letters

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** The dead-letter topic was down, and an election took 50 rejected records. None got a letter, not even an empty one.

**Cause.** A bookmark lists rejections in the order of their offsets, so it must forget those behind a truncation. It also forgot the ones that were owed.

**Fix.** Those move to keys of their own first, from which any reader of the partition writes their empty letters (`LostRejections`).

**What was rejected.** Writing them before the partition opens: its links would wait for the dead-letter topic.

Lost records of a batch whose verdict a crash has also taken needed [another fix](kafka-truncated-unfinished-batch.md).

**Tests.** `ChangedLogTest.lostRecordsWhoseLettersWereOwedGetEmptyOnes`.
