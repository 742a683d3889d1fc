# `go-live` returned before the last window of history

**Found by** the tester of clients (a model).

**How it showed.** Beside a Kafka source that had caught up, lookups just after `go-live` had 100 of 200 links.

**Cause.** It returned as soon as a writer held a window, and the source had not yet seen the switch.

**Fix.** It returns for a writer only once the same window has been open for 3 s.

**Tests.** `IngestAgainIT.goLiveWaitsForAWriterThatIsAboutToMove`.
