# Links that were restamped after a backup did not reach the restored cluster

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** 100 links of window 0 had counted in window 1. After a restore of window 0 all were `late`.

**Cause.** The source took the restore for the group's beginning. A link's time could not tell it whether the backup had the link.

**Fix.** A backup keeps each partition's place as of its window, with the group's beginning. Only records before that place have the window's end as their floor (`Floors`). [The decision](../../decisions/kafka/progress-in-backups.md) has the options.

**Tests.** `RestoredClusterTest.linksCountAgainIfTheyWereRestampedPastTheBackupOrHaveALaterTime`.
