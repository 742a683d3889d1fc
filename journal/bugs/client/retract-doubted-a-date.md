# `windlass retract` refused a date that HTTP takes

**Found by** the tester of clients.

**How it showed.** `--seen-to 2999-12-31T00:00:00Z` was refused as a number in a wrong unit.

**Cause.** The command sent milliseconds, and the cluster doubts only numbers.

**Fix.** It sends a date as a date.

**Tests.** `IngestAfterRetractionIT.aBoundThatIsGivenAsADate…`.
