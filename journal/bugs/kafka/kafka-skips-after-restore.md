# After a restore, the Kafka source skipped all that came after the backup

**Found by** the tester of clients and connectors (a model).

**How it showed.** Started again after a restore, a source went on from its offsets and moved the watermark to the present. Of 1,200 links the result had 390, with no dead letter. A source that
had kept running wrote to the empty cluster, which then refused the restore.

**Cause.** A commit named its topic but not its cluster, and a client could not tell two clusters at one address apart.

**Fix.** The status has `cluster_id`, and each commit holds it. A source that finds another stops with the command for a reset. A batch that is being retried would get past that check, so
calls also carry the id in the header `Windlass-Cluster`, and a node of another cluster answers 412.

**Tests.** `KafkaSourceTest.aSourceStopsBeforeItTouchesAnotherCluster` and `SameClusterTest`.

**Cost.** A group must be reset or renamed for each new cluster.

## Commits of release 0.3.0

**Found by** the tester of Kafka (a model), who restored a backup of 0.3.0 into this release. The source skipped 100 of 300 links in silence.

**Cause.** Those commits name no cluster, and were taken for those of any that the source met. Nothing stored told a restore by this release from one by 0.3.0, whose cluster must go on after an upgrade.

**Fix.** A restore sets `announced` in the cluster's origin, and the coordinator shows that as `restored` in the status. A source stops at such a commit there. Kafka's tool drops the commit's metadata at every reset, which is the way out.

**Tests.** `KafkaSourceTest.aCommitOfTheLastRelease…` and `CommitsTest.aRestoredCluster…` fail without the check. `StoredFormatsIT` reads the flag after a restart. Real processes counted 300 of 300 links after the stop and a reset, after an upgrade in place, and after an upgrade of a cluster that 0.3.0 had restored and fed.

**Cost.** If a source of 0.3.0 has rightly fed a cluster that this release restored, its successor stops once, and needs `--to-current`.

**What is left.** A new cluster that is not restored, and one that 0.3.0 restored and never fed, still take such a commit for their own. A source reads the flag only as it starts. One that was started before the restore closed windows, and the restore was refused. One that is stopped before it has sent or closed anything may have claimed the commit.
