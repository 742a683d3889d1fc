# `ingest` said "published" before its restamped rows were

**Found by** the second tester of clients (a model).

**How it showed.** On the manual clock, a file of only late rows ended with 0, and lookups lacked its links.

**Cause.** The command closed the last window of the file's own times.

**Fix.** `LateRows` keeps the latest time that a row has got, in this run or an earlier one, and that window is closed and awaited too.

**Tests.** `IngestTotalsIT.restampedRowsArePublishedWithAllTheirRepeats`.
