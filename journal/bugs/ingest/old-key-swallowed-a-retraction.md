# A key that 0.5.0 had used swallowed the retraction of another account

**Found by** the tester of the fixes to retractions.

**How it showed.** After an upgrade and a restore, a second hub was retracted with the first one's key and reason. The reply had the old id, which was `applied`, and the hub kept its links.

**Cause.** The [lookup of old keys](retraction-key-forgotten.md) took a missing fingerprint for an equal one. That was on purpose, so that a true repeat would get its id, and it was the wrong choice.

**Fix.** A request that names ids and cannot be compared is a 409 that names the old retraction.

**Test.** `RetractingTest.aKeyWhoseIdsAnEarlierReleaseDidNotKeepIsRefused`.

**Checked again,** since 8 of 15 and 30 of 102 repeats had got this 409 after restores. A fixer (a model) made retractions of accounts, pairs and ranges on real nodes of both releases, and repeated each key.

| Cluster | 409s |
|---|---|
| Upgraded | 0 of 12 |
| Restored from a backup of 0.5.0 | 2 of 6 at once, and 4 of 6 when the pending ones had been taken in |
| Restored from a backup of the upgraded one | 4 of 12 |

All were keys that 0.5.0 had used for accounts or pairs, as the manual says. Each named the right retraction, and no repeat made a new one.
Those that were pending at the upgrade or in the backup could be spared, by a fingerprint that is summed up over the passes that take their rows in. That was not built.
