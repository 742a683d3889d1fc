# A new sink left out the windows of an outage at its start

**Found by** the second tester of Kafka, on 0.5.0.

**How it showed.** The sink waited for Kafka while windows 1 and 2 were published, and then began with 3.

**Cause.** It asked the cluster for its first window only once it had found no progress.

**Fix.** It asks first, and keeps the answer.

**Test.** `KafkaSinkTest.aNewSinkWritesTheWindowsThatArePublishedWhileItWaitsForKafka`.
