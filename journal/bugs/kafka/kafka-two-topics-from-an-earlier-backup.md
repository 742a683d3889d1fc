# With a backup of 0.5.0, one topic still made another's links late

Superseded: the coordinator now [closes the windows of a restored cluster](../../decisions/closing/who-closes-after-a-restore.md).

**Found by** the tester of the fixes to Kafka's sources (a model), with real brokers.

**How it showed.** The second group to start lost 76 of 100 links, and no source stopped.

**Cause.** Such a backup lists no groups, which [the fix](kafka-two-topics-after-restore.md) read as there being none.

**Fix.** Sources deliver their links, but leave the first window open, and say why. `go-live` or `--from offsets` ends that.

**Cost.** A cluster with one topic needs that step too.

**Tests.** `RestoredClusterTest.norCloseAWindowUntilAnOperatorHasStartedAllGroups`.
