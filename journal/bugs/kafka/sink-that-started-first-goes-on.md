# Of two sinks that started during an outage, the earlier could go on

**Found by** a tester of Kafka (a model), by reading.

**Cause.** The last claim won, and after an outage the claims come in any order.

**Fix.** A claim says when its sink started, and when it claimed. A sink that started between the two claims again, and the other then stops.

This was left open because a slow clock would shut out every successor. But a newcomer still always claims, and only a running sink can take the topic back.
So a wrong clock matters only if it is off by just the time between the two starts, and one sink goes on even then.

**Test.** `KafkaSinkTest.aSinkThatWasStillWaiting…`.
