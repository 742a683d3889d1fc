# In a restored cluster, a group stayed idle after its source had stopped

**Found by** the tester of the fixes to Kafka's sources (a model), with real brokers.

**How it showed.** 34 of 60 links that came during a restart were late.

**Cause.** [The fix for two topics](kafka-two-topics-after-restore.md) stored that a group was idle, and nothing took that back.

**Fix.** An idle source says so again at each look. Another group believes it only for the windows that it wanted to close two turns earlier.

**Tests.** `RestoredClusterTest.anotherGroupOfTheTopicHoldsItsWindowsOnceItsIdleSourceHasStopped`.
