# A row that was judged again counted twice

**Found by** the tester of the fix for changed files.

**How it showed.** A denied row was allowed, and went in beside another file. The first command, run again, added it once more.

**Cause.** Only the first sending of a batch left out the rows that the window had.

**Fix.** `Rejudging` hands those on to every later turn and key.

**Tests.** `IngestTotalsIT.aDeniedRowThatAnotherForm…`.
