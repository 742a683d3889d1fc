# `go-live` beside a running `ingest` shut the rest of the history out

**Found by** the tester of the operator's tools (a model).

**How it showed.** `go-live` ended with 0, `ingest` with 1, and its second run had 2.6 million of 3 million rows late.

**Cause.** `ingest` is a writer, but its mark follows the present and not its file. Nothing else told of it.

**Fix.** On the manual clock, `ingest` keeps a writer under a known name from before it reads its files. `go-live` waits until there is none.

**What is left.** A bare `POST /v1/clock` still switches at once.

**Tests.** `IngestAgainIT.goLiveWaitsForARunningIngest`.
