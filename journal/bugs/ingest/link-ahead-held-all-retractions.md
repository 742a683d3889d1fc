# One link that was dated months ahead held back all retractions

**Found by** the tester of the fixes to retractions.

**How it showed.** A backfill had one row of a hub with a wrong year, 300 days ahead. The hub was retracted, and after `go-live` every retraction got an `until` 300 days ahead.

**Cause.** No `until` is before an earlier one, and on the manual clock a retraction could be dated up to a year past the present.

**Fix.** The limit is a day beyond the future windows on both clocks. Within it, a link that is dated ahead still delays later retractions.

**Test.** `DatingTest.aLinkMonthsAheadDoesNotPutOffAllRetractions`.
