# A dead letter lost its record's timestamp

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** A denied link of three days ago had no time of its own. Its letter was written back, and the link landed in today's window.

**Cause.** A letter copied only the key and the value.

**Fix.** It also has the record's headers, and its timestamp as `windlass-timestamp`, which a source takes in place of a record's own.

**What was rejected.** The old timestamp on the letter itself: retention would delete the letters of a backfill at once.

**Tests.** `ContentsTest.aLetterThatIsTriedAgainHasItsRecordsTimeAndHeaders`.
