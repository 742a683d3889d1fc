# The sink refused a progress topic that keeps everything

**Found by** the tester of the fixes to Kafka (a model), by reading.

**How it showed.** With `cleanup.policy=delete` and `retention.ms=-1`, a sink that had run under 0.5.0 stopped at its start.

**Cause.** The check looked at the policy alone.

**Fix.** It passes if neither time nor size has a limit.

**Tests.** `KafkaSinkTest.aProgressTopicWhoseRetentionHasNoLimitWillDo`. The test of the refusal had used just such a topic, since its broker keeps everything. That topic now has a retention.
