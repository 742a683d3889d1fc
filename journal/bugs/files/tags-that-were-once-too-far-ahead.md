# `ingest --tags` lost rows that had once been refused as `future`

**Found by** the tester of clients (a model).

**How it showed.** After `go-live`, a second run said "7 accepted" while three accounts never got their tag. And a batch whose rows were all `future` got that verdict in every later run.

**Cause.** A batch's key follows from its rows and lasts for good. On the wall clock a used key was taken for "all accepted". On the manual clock refused rows were retried under the key of those rows, which is the same key if all were refused.

**Fix.** One rule for both clocks: if a key was used by an earlier run, fetch its verdict, and send the rows that it refused under the next key of a chain. The chain follows from the verdicts alone. The old retry also went by this run's watermark, so two runs could send overlapping sets under different keys, and bring back a tag that was removed by hand.

**Test.** `IngestTagsIT.aRowThatWasTooFarAhead…`, on both clocks.

**Cost.** One more call for each batch of up to 10,000 rows, and one more key for each run that refuses some of it again.
