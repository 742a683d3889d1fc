# After a restore, two groups of one topic did not wait for each other

**Found by** the tester of the fixes to Kafka's sources (a model), with real brokers.

**How it showed.** One group read cards from a topic, and one read devices. The second lost 75 of 100 links.

**Cause.** [The fix for two topics](kafka-two-topics-after-restore.md) took another group of the same topic for one that had been replaced.

**Fix.** Every other group is waited for. One that was replaced needs the watermark moved once.

**Tests.** `RestoredClusterTest.anotherGroupOfTheTopicHoldsItsWindowsOnceItsIdleSourceHasStopped`.
