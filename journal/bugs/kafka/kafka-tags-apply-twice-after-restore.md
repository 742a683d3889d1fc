# After a restore, changes of a tag applied again

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** An analyst had cleared an account before the backup. A reset one record too early gave it the tag again.

**Cause.** Only lateness kept out what a backup had, and a change has no time.

**Fix.** The source starts at the backup's place, however early the offset is (`Beginning`). It stops at a later offset, and at a backup without a place. [The decision](../../decisions/kafka/progress-in-backups.md) has the options.

**Tests.** `RestoredClusterTest.changesOfATagGoOnBehindThoseOfTheBackupsWindow`, and the six after it.
