# `ingest` called retracted rows accepted

**Found by** the tester of a fraud team's work (a model).

**How it showed.** After the retraction of a bad hour, `ingest --late restamp` of the corrected file printed "25 accepted", and 5 links counted. A second run of the old file repeated its old totals, and a new row
that a pending retraction matched was accepted too.

**Cause.** The command went by verdicts and by raw links. A retraction changes neither.

**Fix.** `RetractedRows` learns from `GET /v1/removals` what the retractions match. Such a row is refused as `retracted`, or with `--late restamp` moved past the retracted range. Each memo of restamped links now has the
earliest time that they can have got, so a later retraction of that time is noticed. See [the decision](../../decisions/client/rows-that-a-retraction-removes.md).

**Tests.** `IngestAfterRetractionIT`.
