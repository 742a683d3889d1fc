# Restamping brought a retracted hub back

**Found by** the tester who reviewed the fixes to the commands, and after a restore by a later tester.

**How it showed.** A hub was retracted. Once the request was older than `--keep-links`, an older file with `--late restamp` joined rings through it again, with exit status 0. A retraction from a backup did so at once.

**Cause.** What a retraction names was only in its input, which expires and which a restored one never is. `/v1/removals` then said `unknown`, and `LateLinks` ignored that for a row that the cluster had never had.

**Fix.** `RetractionLog` keeps a digest of each name for good, so backups have them too. `unknown` is left for what 0.5.0 has logged, and now keeps a row from being restamped.

**What would not have done.** Refusing every row before an `unknown` would have ended all loading of old history a day after the first retraction. An account's own mark knows no pairs, and no id that was retracted before its first link.

**Cost.** One to three SHA-256 and an entry on disk for each name, in partition 0.

**Tests.** `IngestBesideRetractionIT.historyFromBeforeTheFirstLink…`.
