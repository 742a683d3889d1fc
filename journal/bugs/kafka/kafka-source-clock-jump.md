# A jump of the Kafka source's clock closed an hour of windows

**Found by** the tester of clients and Kafka (a model).

**How it showed.** The source's clock was an hour ahead for 2 s. With `--live` the watermark went an hour ahead for good, and on the wall clock the group's hold did.

**Cause.** A partition with nothing to read counted as having reached `System.currentTimeMillis()`.

**Fix.** The source reads no wall clock. The report suggested the status's `time`, but that is one node's own clock. The status now also has `cluster_time`, by which the cluster
closes windows. A source with a slow clock no longer holds windows back either.

**Test.** `KafkaSourceTest.liveWindowsFollowTheClustersTimeAndNotTheSources`.

**Cost.** A source needs nodes of this release, and waits with a warning until it has them.
