# `lookup` of a folder gave two rows one `line`

**Found by** the tester of tables (a model).

**How it showed.** After cells that span lines, `line` repeated. It is the output's only key, so payments got each other's features.

**Cause.** A file's lines were added to the count of the earlier files' rows. Files without a header were also read last.

**Fix.** The tally counts each file's lines, and `lookup` reads files in the order of their names.

**Test.** `LookupFileTest.linesRiseInTheOrder…`, which failed before.
