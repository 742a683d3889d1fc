# Restamping dropped the repeats of a row

**Found by** the tester of clients (a model).

**How it showed.** A late file with each of 500 rows twice gave "1000 accepted", and 500 links.

**Cause.** `KnownLinks` was a set, which soon had the rows of the same run.

**Fix.** It counts each link, and `LateLinks` adds as many as the file has more.

**Tests.** `IngestTotalsIT.restampedRowsArePublishedWithAllTheirRepeats`.
