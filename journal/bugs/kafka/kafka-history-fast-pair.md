# Two links from a fast clock made the rest of a Kafka partition late

**Found by** the tester of clients and Kafka (a model). The docs had admitted it for records whose timestamps came from the same clock.

**How it showed.** In a copied history, two neighbouring links that were a day ahead made 96,002 of their partition's 120,000 links late.

**Cause.** A partition's time was the best that any two links in a row had shown, for good. A record's timestamp bounds nothing in a copied history.

**Fix.** A partition has two times. The firm one is what 8,000 of its last 16,000 links have reached, and only that counts while records are unread. The tip still follows two links in a
row, but also goes back with them. It counts once all that Kafka had at some moment is delivered, and must stand at two such moments.
"Nothing unread" would not do as the condition, since a busy partition is never seen so. Only the firm time pauses a partition as far ahead, or the links
that disprove the pair would not be read.

A low quantile was the first idea. It would never move on a topic where a good share of the links are stragglers, so it is the median.

**Tests.** `KafkaSourceTest.aRunFromAFastClockInAHistoryMakesNothingLate`, and in `WatermarkTest` the three on the tip and the firm time.

**Cost.** In a backlog, windows close up to 10,000 links of each partition later. On a busy live topic they close about two looks later, 0.2 s. A run of 8,000 or more [took another fix](kafka-long-run-from-a-fast-clock.md).
One that nothing follows yet cannot be told from the truth.
