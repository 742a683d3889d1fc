# Sources with different prefixes shared a group

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** A second source lacked `--id-prefix`, and got one of two partitions. Its cards were taken for accounts, and 52 strangers formed one ring.

**Cause.** [The guard](kafka-two-readings-share-a-group.md) compared only the names of the ids' fields.

**Fix.** It also compares the prefixes, the fields of the kind and the time, and the unit.

**Tests.** `KafkaCommandTest.aSourceThatMakesOtherLinksOfARecord…`.
