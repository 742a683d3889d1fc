# One dead line shut all ingest for two minutes

**Found by** the tester of limits and guards (a model).

**How it showed.** A batch of 16 MiB slowed down and died on its way to each node. Every other batch got a 429 for 112 s, and a timely link was then `late`.

**Cause.** A body reserved twice its whole length once half had come. Its 60 s were checked only after a read had returned, and a read could wait 60 s more.

**Fix.** A body is read in pieces, so it holds about what has arrived, and reserves the rest once it is whole. `PacedBody` ends one that falls 5 s behind 4 KiB a second with a 503. It counts only time
spent waiting for the sender, in short steps, so neither a wait for memory nor a pause of the node is blamed on it. The stalled batch holds windows for one retry, and not by its key, with which it could do so again and again.

**Test.** `UploadsTest.aBodyThatStallsIsEndedWithAStatusThatClientsRetry`.

**Cost.** A sender that is silent for 5 s in a body must send it again. A large batch for which there is no room learns that at its end, and not halfway.
