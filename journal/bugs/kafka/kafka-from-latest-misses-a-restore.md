# With --from latest, expired offsets skipped all since a backup

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** The cluster was restored after Kafka had expired the group's offsets. The source started at the topic's end, and 0 of 100 links arrived.

**Cause.** Only a commit told of another cluster.

**Fix.** If the backup has the group, `--from` does not apply. If the backup is too old to tell, `--from latest` stops the source.

**Tests.** `RestoredClusterTest.soTheyDoWhenTheOffsetsAreLost` and `andDoesNotLetLostOffsetsStartAtTheEnd`.
