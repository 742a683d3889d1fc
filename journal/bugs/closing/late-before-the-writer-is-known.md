# Late before the writer is known

**How it showed.** One run with lost zones had 4,300 late links, none of them during a fault or a return. Their times had not been kept. That is 43 batches, or 1.1 s of its schedule.

**Cause.** The Java client registered its writer with its first batch. A new JVM needs half a second or more for its first call, and until then no window waits for it. So a link could be late although
the program had handed it over at once. The same program on one core, against one node with no grace, had 100, 2,400 and 0 late links in three runs, all made in its first 0.6 s. That fits the lost run, and cannot prove it.

**Fix.** `writer()` registers before it returns, and `startWriting()` does so for a program that makes its own batches. With that call, three runs had none. Registering when a client is made would turn
every reader into a writer that holds windows when it dies.

## A first batch was less safe than a plain one

**Found by** running what the manual admitted. Three nodes had no grace, and a warm JVM sent each batch through a new client.

| Sent before the window's end | Late of 20: first batches | Plain ones | First batches now |
|---|---|---|---|
| 2 ms | 8 | 0 | 0 |
| 5 ms | 2 | 0 | 0 |
| 10 or 25 ms | 0 | 0 | 0 |

**Cause.** The batch waited up to half a second for the registration, and no window waited for it meanwhile.

**Fix.** It goes at once, and is plain until the writer is known. No cluster can wait for a client of which it has had no byte yet, so a program that needs more calls `startWriting()`.

**Test.** `AutomaticWriterTest.aFirstBatchDoesNotWaitForTheRegistration`.
