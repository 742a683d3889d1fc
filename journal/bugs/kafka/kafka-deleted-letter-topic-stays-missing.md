# A deleted dead-letter topic was not created again

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** The group's offset stood at the next invalid record for 90 s.

**Cause.** The topic was created only at the start, and a producer takes a missing topic for an outage.

**Fix.** While letters are overdue, the source looks for the topic every two seconds, and creates it (`LetterTopic`).

**Tests.** `DeletedTopicsTest.theTopicForDeadLettersIsCreatedAgain`.
