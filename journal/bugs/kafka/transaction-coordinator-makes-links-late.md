# The crash of a transaction coordinator made punctual links late

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** The killed broker coordinated a producer's transactions, and had no replica of the topic. The producer was held up for 9 s, and 21 of 176 links were late.

**Cause.** The source looked only at the topic's own partitions, which were healthy and so counted as idle.

**Fix.** Once a topic has had a transaction, each look asks every broker for its features, and the silence or departure of any counts as a failure (`TransactionCoordinators`). Watching `__transaction_state` alone would not do: Kafka takes 9 s to notice a crash, a partition is idle after 5, and a source often lacks the right to see that topic.

**Test.** `BrokerOutagesTest.anotherBrokersFailure…`.

**Cost.** For such a topic, windows wait 30 s after any broker stops, and each look makes one more call to each broker. A producer's very first transaction on a topic is not protected.
