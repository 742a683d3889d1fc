# The Kafka source exited if the cluster was down as it started

**Found by** the tester of clients and Kafka (a model).

**How it showed.** `windlass kafka` ended after 15 s, although the docs say that it waits out any outage. It did the same if Kafka was down.

**Cause.** Its first calls came before the loop that tolerates failures.

**Fix.** They are repeated under the same rules, with the same warnings. A missing topic or a refused token still ends the source.

**Test.** `KafkaSourceTest.aSourceWaitsForAClusterThatIsDownAsItStarts`. **Cost.** A mistyped address gives a warning and no exit.
