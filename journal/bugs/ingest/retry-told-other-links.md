# retry-told-other-links

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`.

**How it showed.** A batch was stored under a jar that found its rows 3 and 40 invalid, and retried under one that found 4 and 9 invalid. The retry got a 200 that called
rows 3 and 40 accepted, although they were in no window. It should have got a 422.

**Cause.** A verdict stands for its invalid rows by `31 * hash + index + 1`. With indexes above 31 that is no hash: {a, b} equals {a + 1, b - 31}.

**Fix.** A job's records also get a CRC-32C of the indexes. It first took the polynomial's place, which [broke retries during an upgrade](upgrade-retry-of-records-422.md), and is now stored beside it.

Links have only the old formula. Only a release can change which of them are invalid, and one that does should give them the CRC too.

**Test.** `RecordReadingTest`.
