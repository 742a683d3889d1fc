# On a compacted topic, the sink stopped without naming the cause

**Found by** the tester who followed the manual (a model).

**How it showed.** At its first window, Kafka said "cannot accept message without key". In the test it tried again for ever.

**Cause.** A window's end has no key. Compaction would also take changes that a reader still needs, so a key would be no remedy.

**Fix.** The sink reads the topic's policy when it starts, and says what to set (`Cleanup`).

**Test.** `KafkaSinkTest.aCompactedTopicStopsIt…`.
