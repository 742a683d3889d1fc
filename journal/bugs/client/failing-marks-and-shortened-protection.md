# The Java client hid failing marks, and protected less than it once had

**Found by** the reviewer of the design and the reader of the documents (both models), by reading.

| How it would show | Cause | Fix | Test |
|---|---|---|---|
| Behind a proxy that refuses `/v1/writers`, or past 10,000 writers, the client was a plain sender and never said so. | It trusted the batches to report what is wrong. | `onWriterFailure` hears of it, and of a lapse. By default it logs a warning. Throwing was rejected, since the batches do get in. | `AutomaticWriterTest.theProgramIsTold…` |
| A client that was cut off for 10 to 30 s was late. | Its writer had a time-out of 10 s, where its hold had lasted 30. | It names 30 s. | `AutomaticWriterTest.itsBatchesName…` |
| A queue that needed over 10 minutes to drain was passed. | It was followed for the patience from the last delay. | The patience runs from when it last gained a second. | `ProgressTest.aQueueThatGains…` |

**Cost.** A Java program or an `ingest` that is killed holds windows on the wall clock for 30 s, where it was 10.
