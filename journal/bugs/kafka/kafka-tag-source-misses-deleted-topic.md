# A source of tags missed that its topic was deleted

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** It read no partitions, and still ran after 45 s.

**Cause.** An idle source checked its topic only when it worked out the watermark, which a source of tags does not.

**Fix.** Each of its looks checks the topic.

**Tests.** `DeletedTopicsTest.aSourceOfTagsStops`.
