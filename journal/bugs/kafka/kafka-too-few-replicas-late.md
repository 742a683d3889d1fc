# Links were late when Kafka had too few replicas to take them

**Found by** the tester of Kafka (a model).

**How it showed.** With `min.insync.replicas=2`, a partition's only follower was stopped for 30 s. The producer retried, and every record was written in the end. 119 of 173 links were `late`.

**Cause.** The source knew [three signs of a failure](kafka-follower-crash-late.md): no leader, a new one, and hidden records. A leader that refuses writes shows none, so the partition passed for idle.

**Fix.** Fewer replicas in sync than `min.insync.replicas` is a fourth sign. Each look already fetched the replicas. The setting is read at the start, and every 2 s while a replica is missing. A source that may not read it assumes 2, as the manual advises.

**What was rejected.** Taking any missing replica for a failure would hold a window for `--max-hold` whenever one broker of three is away.

**Tests.** `FailedBrokerTest.aPartitionWithTooFewReplicas…` failed before. `.oneThatLacksAReplica…` guards the other side. No test has a source without that right.

**Cost.** A window waits while a partition is in that state and 30 s more, for up to `--max-hold`. It does so even if producers use `acks=1`.

The guess of 2 costs lag where the setting is 1. The same tester stopped one of two replicas under a source without that right, with `--max-hold 25s`. Windows were 31 to 41 s behind for the rest of the run, against 1 to 5 s with the right. No link was late or lost.
