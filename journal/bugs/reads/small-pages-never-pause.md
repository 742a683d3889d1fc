# Exports in small pages never gave way

**Found by** the review of the design (a model), as a narrowing of `ExportPaceTest`.

**How it showed.** Only in that test: a page of 100 rows earned no pause beside a loop, however many such pages came.

**Cause.** A pause is [at most 7 µs for each row](../../decisions/reads/exporting-labels.md#small-pages-paid-for-their-waiting), and was rounded down to whole milliseconds.

**Fix.** The rest is carried to the next page. The older rule, a pause by the fetch's time alone, was not brought back, since it had stalled the Kafka sink.

**Test.** `ExportPaceTest.smallPagesTogetherPause…`.
