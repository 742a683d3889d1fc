# During an upgrade, the true retry of a job's batch got a 422

**Found by** the tester of the operator's tools (a model).

**How it showed.** A batch of records with an invalid row was stored through a node of 0.4.0. Its retry got a 422 from a node of 0.3.0, so a sender could send it again under a new key, and have it count twice.

**Cause.** [An earlier fix](retry-told-other-links.md) stored a better hash of the invalid rows in the place where 0.3.0 expects its own.

**Fix.** The old hash is back in that place. The better one is a new field of the verdict's note, which 0.3.0 stores as it is, and reads as "nothing was denied".

**Dropped.** Switching hashes once every node runs 0.4.0. A node cannot know that of one that is down, and no other code needs to know it.

**Test.** `RecordReadingTest.theLastReleaseFindsItsOwnReadingAndNothingDenied`.

**Cost.** About 20 bytes for each key whose batch had invalid records.
