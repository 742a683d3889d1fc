# Timely links were late behind refused batches of the next window

**Found by** the tester of clients and connectors (a model).

**How it showed.** Just after a window's end, a burst filled the room for later windows. A `LinkWriter` had its eight batches refused, and 10 links of the old window that were
written within the grace waited behind them. The window closed on time, and all 10 were late.

**Cause.** A refused batch kept only its own window open, and got room only once the earlier one had closed. But the grace exists because links come out of order.

**Fix.** In the node, since every sender that sends one batch after another has this fault. A batch that was begun before the open window is due may have that window's links behind it. Its refusal
keeps the window open, and once one such batch is retried, all of them rank with that window until it closes. They are bounded by the grace, and what the heap cannot take waits in
[scratch files](../kafka/kafka-backlog-deadlock.md).

Letting the writer pass its limit for older links was the suggested fix. It would not help a program that is blocked in `write`, or any other client. Admitting such batches from the first attempt
would have ended all push-back on a burst.

**Test.** `WaitingInputTest.aRecordThatIsQueuedBehindBatchesOfTheNextWindowIsNotLateForLackOfRoom`.

**Cost.** When the room for later windows is full within the grace, the window waits for the retries.
