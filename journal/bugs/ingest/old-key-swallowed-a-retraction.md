# A key that 0.5.0 had used swallowed the retraction of another account

**Found by** the tester of the fixes to retractions.

**How it showed.** After an upgrade and a restore, a second hub was retracted with the first one's key and reason. The reply had the old id, which was `applied`, and the hub kept its links.

**Cause.** The [lookup of old keys](retraction-key-forgotten.md) took a missing fingerprint for an equal one. That was on purpose, so that a true repeat would get its id, and it was the wrong choice.

**Fix.** A request that names ids and cannot be compared is a 409 that names the old retraction.

**Test.** `RetractingTest.aKeyWhoseIdsAnEarlierReleaseDidNotKeepIsRefused`.
