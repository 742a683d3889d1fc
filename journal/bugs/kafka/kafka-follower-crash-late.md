# The crash of a Kafka follower made timely links late

**Found by** the tester of clients and Kafka (a model).

**How it showed.** A broker that led nothing was killed 1.5 s before a window's end, and 1,400 links were late. `--idle-after 60s` changed nothing.

**Cause.** "Caught up" compared the offset with the high watermark. That stands still while a follower in sync is silent, for 9 s after a crash and up to 45 s if it hangs. On the wall clock
such a partition counted at once as having reached the present.

**Fix.** A leader answers the question where its own epoch ends with the true end of its log, and the source could already ask that. It now asks for every partition that seems caught up.
That alone is not enough, because producers keep records back during a failure: Java's waits 30 s for a silent leader, and librdkafka up to 10 s before it connects again. So after a hidden record
has waited a second, or a leader has been silent or replaced, the partition stays at the moment before the failure for another 30 s. On a live topic `--idle-after` is now how long
after a window's end a quiet partition is waited for.

The first version took the partitions from the asking consumer's cached metadata, so one that was added seemed to hide records. A shorter age for that cache did not mend it, since a consumer
renews it only while it has a question to ask. My first test missed this, because it never filled the cache.

With default settings, no link was late on real brokers after a follower or a leader was killed or paused.

A default `--idle-after` of a minute would have been simpler, but would delay every window of a topic with one quiet partition.

**Tests.** `FailedBrokerTest.recordsPastTheHighWatermarkAreNoticed`, and in `WatermarkTest` those on a follower, a new leader and a quiet partition.
`KafkaSourceTest.onTheWallClockALaggingPartitionHoldsItsWindowAndAnIdleOneDoesNot` had relied on `--idle-after` being ignored, and now sets it to 0.

**Cost.** A window that is open when a broker fails or a leader moves closes up to 30 s after the failure is over. Each look asks each leader one more question.
