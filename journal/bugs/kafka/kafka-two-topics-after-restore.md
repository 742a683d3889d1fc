# After a restore, one topic made most of another's links late

Superseded: the coordinator now [closes the windows of a restored cluster](../../decisions/closing/who-closes-after-a-restore.md).

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** Two groups were reset and started together on a restored cluster. 300,000 of the 400,400 links that the backup lacked were `late`.

**Cause.** A restored cluster is on the manual clock. Marks hold nothing there, and each source moved the watermark by its own topic.

**Fix.** In a restored cluster each group stores the first window that it needs, and closes none that another needs (`Convoy`). The backup lists the groups, so one that has not started yet is waited for too. [The decision](../../decisions/kafka/progress-in-backups.md) has the options.

**What was rejected.** The least of the writers' marks: a mark never moves back, so an idle group could not give way and then hold again. Ending the wait at `--max-hold`: an operator who needs six minutes for the second group would lose its links.

**Cost.** A group that never comes back holds the restored cluster until somebody moves the watermark or goes live.

**Tests.** `RestoredClusterTest.oneTopicClosesNoWindowThatAnotherHasYetToDeliver`.
