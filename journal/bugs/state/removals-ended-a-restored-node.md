# One `ingest` ended a restored node

**Found by** a tester of backups and restores.

**How it showed.** A backup had 11 pending retractions of 50,000 long ids. On a restored node of 400 MiB, `GET /v1/removals` ran out of heap. With eight it was a 413.

**Cause.** One query answered with every row of every restored retraction.

**Fix.** `RetractionReader.readRestored` asks for 2,048 rows at a time.

**Tests.** `BackupTest.restoredRetractionsThatTakeSeveralPasses…` counts the pages.
