# A second `ingest --late restamp` brought an expired link back

**Found by** the tester of clients.

**How it showed.** A row was restamped to day 3, and expired. After the retraction of day 28, the same command restamped it again.

**Cause.** A memo has only the earliest time that its links can have got. So every later range was suspected, and blamed when the link was not found.

**Fix.** `KnownLinks` reads the exact time from the key's verdict.

**Tests.** `IngestAgainIT.aRestampedLinkThatHasExpired…`.
