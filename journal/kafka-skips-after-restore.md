# After a restore, the Kafka source skipped all that came after the backup

**Found by** the tester of clients and connectors (a model).

**How it showed.** Started again after a restore, a source went on from its offsets and moved the watermark to the present. Of 1,200 links the result had 390, with no dead letter. A source that
had kept running wrote to the empty cluster, which then refused the restore.

**Cause.** A commit named its topic but not its cluster, and a client could not tell two clusters at one address apart.

**Fix.** The status has `cluster_id`, and each commit holds it. A source that finds another stops with the command for a reset. A batch that is being retried would get past that check, so
calls also carry the id in the header `Windlass-Cluster`, and a node of another cluster answers 412.

**Tests.** `KafkaSourceTest.aSourceStopsBeforeItTouchesAnotherCluster` and `SameClusterTest`.

**Cost.** A group must be reset or renamed for each new cluster. Commits of release 0.3.0 name none, and are taken for those of the cluster that the source first meets.

**What is left.** The tester of Kafka restored a backup of 0.3.0 into this release, and its source skipped 100 of 300 links in silence. Neither an upgraded cluster nor a restored one has a memo, and the status does not tell them apart. Nor would it be enough to know of a restore: a cluster that 0.3.0 restored and then fed must go on, and the reset that a stop advises would count its links twice. The cluster would have to store which release restored it. `OpenKafkaBugsTest.aCommitOfTheLastRelease…` is marked as a known bug.
