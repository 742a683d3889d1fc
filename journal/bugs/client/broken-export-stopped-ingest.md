# A node that died during a comparison stopped `ingest`

**Found by** the tester of the fix for changed files.

**How it showed.** A node was killed while the command read an open window from it. The command ended with 1.

**Cause.** The client retries only the start of an export. The download of a window for restamping had the same gap.

**Fix.** `KnownLinks` starts a broken read again from nothing, up to 20 times.

**Tests.** `KnownLinksTest`.
