# A retraction that was repeated under its key removed newer links

**Found by** the tester of a fraud team's work, and by the second tester of the operator's tools.

**How it showed.** The same command, three hours later, got another id and removed five newer links. A repeat after a restore removed a hundred.

**Cause.** The key expired after an hour like a batch's, and a backup holds no keys. Only the restored retractions that were still waiting were compared.

**Fix.** The engine keeps the verdict on a retraction for good. Where it has none, the request is looked up by its serial in the job's log of retractions, which backups hold. The lookup alone would not do:
a first attempt that is stuck in a paused node for hours has passed it long ago.

The log now lists serials with the request's fingerprint, so another request under the key is a 422. Entries of 0.5.0 are found by going through their ids. They have no fingerprint, so [a repeat that names ids is refused](old-key-swallowed-a-retraction.md).

**Tests.** `DatingTest.theKeyOfARetractionNeverExpires` and `RetractingTest.aKeyThatTheEngineLacksStillGivesItsRetraction`.
