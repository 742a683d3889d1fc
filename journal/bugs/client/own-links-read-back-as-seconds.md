# The output of `links ID` read back 47 years off

**Found by** the second tester of clients (a model).

**How it showed.** A link at 1,500,000,000 ms was printed, and `ingest` took that for seconds.

**Cause.** This one read did not pad its times.

**Fix.** It does, and so does `lookup`.

**Tests.** `NamedIdsIT.anAccountsLinksHaveTimesThatReadBack`.
