# A job's file counted twice beside another

**Found by** the tester of clients (a model).

**How it showed.** `ingest mon tue` and then `ingest tue wed` left 200 records for the 100 of `tue`.

**Cause.** Only the start of the earliest file was compared.

**Fix.** Once a batch is accepted, each file's start gets a lasting key whose memo names the whole source. A later command stops if one of its files has another source's key.

**Tests.** `IngestAgainIT.aJobsRecordsAreNeitherCountedTwiceNorLostInSilence`.
