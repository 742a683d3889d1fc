# `windlass kafka --kind op` added deletions as links

**Found by** the tester of clients and Kafka (a model), from the code.

**How it showed.** A record whose `op` was `d` became a link of the kind `d`.

**Cause.** Only fields that are no part of the link were checked for a deletion.

**Fix.** The kind's field is checked too. An `op` inside a nested object still refuses its record, with a dead letter, since Debezium's envelope has the real one there.

**Test.** `KafkaCommandTest`.

**Cost.** None.
