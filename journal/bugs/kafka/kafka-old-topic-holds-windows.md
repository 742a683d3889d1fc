# Windows waited for a deleted topic

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** The topic was deleted and made again. The source read the new one, and nothing was published for five minutes.

**Cause.** A writer's name has the topic's id in it, and nobody ended the old one.

**Fix.** A key for the Kafka, the group and the topic's name holds the last writer. A source registers its own, and then ends the one before.

**What was rejected.** Ending the writer when the deletion is seen: windows would close over the new topic's links until the next start. Ending every writer with the group's name: it may read another topic, or one of another Kafka.

**Tests.** `HandoverTest.windowsStopWaitingForADeletedTopicOnceTheNewOneIsRead`.
