# Many retractions held up other calls

**Found by** a stress test (a model).

## The lists

**How it showed.** Beside 200 clients that retracted links, about half of all reads of the deny-list and the watchlists got a 429.

**Cause.** Retractions, changes of tags and calls on lists shared 32 places on each node. The first two wait for a write to the log, so they filled them.

**Fix.** Each of the three has 32 places. Tags got their own as well, since a flood of them did the same, and a flood of retractions kept out a tag for fraud.

## `ingest`

**How it showed.** One old row took 169 s after 15,000 retractions, and 2.5 s before them.

**Cause.** `ingest` reads `GET /v1/removals` at least twice. For each retraction whose request had expired, that call opened the latest window and made two queries, in turn. It also tried to read the input of each window that had one.

**Fix.** The names of all retractions lie side by side in the job's state, in the order of their numbers. One scan now reads them, 4,096 at a time. The input is read only for unpublished retractions, and for those of release 0.5.0, which kept no names.
The list still grows with all retractions since the file's first row.

**Tests.** `ManyRetractionsTest`. For 100 retractions the call used the engine 294 times, and must now stay under 20.
