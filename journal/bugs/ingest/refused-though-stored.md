# A 4xx was given for a batch that was stored

**Found by** the model that listed the promises, as a contradiction in the docs, and by the tester of clients, from the code.

**How it showed.** A 4xx promises that nothing was accepted, so a sender may mend the cause and send the links under a new key. Two answers broke that. A batch that an earlier release or job had stored and read otherwise got a 422, which `ingest` took for a grown file, and advised `--as-new`. And the Java client threw a retry's 401, 403 or 413 although an earlier attempt had got no answer.

**Fix.** The first is a 500 with the same detail. The true verdict cannot be given, since only a hash of the invalid links is stored. For the second, the client throws `NO_ANSWER` with the refusal in its message. Sent again, the batch gets the plain refusal or its verdict.

The other half of that contradiction, counted links that were called `late`, went with [keys that last](keys-forgotten-too-soon.md).

**Tests.** `IngestTest`, whose expected status has changed, and `WindlassClientTest.aRefusedRetry…`.

**Cost.** A program that looks for that 422 must look for the 500.

## The verdict itself

A 500 is neither an acceptance nor a refusal. A verdict on a job's records now lists the invalid ones, at a bit for each record up to the last of them, and a record that only the job refuses keeps its time.
So a retry under another jar gets the first verdict. With two jars on a real node, it got a 500 before and the same 200 now. The test is `RecordReadingTest.aVerdictIsRepeated…`.

The 500 is left for verdicts that an earlier release stored with only a hash, which cannot be turned back into a list.

A tester suspected a 500 after a change of `--allow-id`. Eight batches that were retried under four rules all got their first verdicts, since placeholders are stored with those.
