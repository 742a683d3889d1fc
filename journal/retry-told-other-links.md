# retry-told-other-links

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`.

**How it showed.** A batch was stored under a jar that found its rows 3 and 40 invalid, and retried under one that found 4 and 9 invalid. The retry got a 200 that called
rows 3 and 40 accepted, although they were in no window. It should have got a 422.

**Cause.** A verdict stands for its invalid rows by `31 * hash + index + 1`. With indexes above 31 that is no hash: {a, b} equals {a + 1, b - 31}.

**Fix.** A job's records get a CRC-32C of the indexes, in a range of numbers of its own, so that earlier verdicts are still compared by their own formula.

Links keep the old formula. Only a release can change which of them are invalid, and a node of 0.3.0 would answer a true retry with a 422 during an upgrade. A release that does change
the rules for links should move them to the new one.

**Cost.** During an upgrade of a cluster that runs a user's job, a batch with invalid records that is stored through a new node and retried through an old one gets that 422.

**Test.** `RecordReadingTest`.
