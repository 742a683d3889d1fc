# A source that had just started missed the crash of a transaction coordinator

**Found by** the tester of the fixes for Kafka, which was a model.

**How it showed.** The source was restarted as the broker died that coordinated a producer's transactions. 22 of 179 punctual links were late.

**Cause.** [The earlier fix](transaction-coordinator-makes-links-late.md) waited only for brokers that had answered this process before. Kafka still listed the dead one as in sync for 9 s.

**Fix.** A broker's silence counts from when the source first sees it listed.

**Test.** `BrokerOutagesTest.soDoesThatOfOneWhichHasNeverAnswered…`.

**Cost.** If a source can never reach one of the brokers, a topic with transactions holds windows for about 90 s after each start.
