# Retention deleted the sink's progress

**Found by** the second tester of Kafka, on 0.5.0.

**How it showed.** An administrator had created `TOPIC-progress` with the brokers' defaults. After a quiet time and a restart, a reader got windows 0 and 3.

**Cause.** The sink took any existing topic, and [missing progress for a new start](sink-misses-deleted-topic.md).

**Fix.** It refuses a progress topic with retention at its start, when nothing is lost yet. Changing an administrator's topic seemed worse. A sink that may not read the settings goes on, and stops if its progress is gone.
It also creates that topic with as many replicas as the other, which was a lead of the review of the design.

**Test.** `KafkaSinkTest.aProgressTopicWithRetentionStopsIt`. The number of replicas has none.
