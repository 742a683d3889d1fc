# With --from latest, expired offsets skipped an added partition

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** A partition was added to a stopped group's topic, and Kafka expired the offsets. None of its 10 records counted or got a letter.

**Cause.** A group without offsets was taken for a new one, and got the ends as its first offsets. Only partitions with a bookmark overrode those.

**Fix.** `--from` applies only if neither the cluster nor its backup knows the group.

**Tests.** `HandoverTest.aPartitionThatWasAddedBeforeTheOffsetsWereLostIsReadFromItsStart`.
