# The option that one file needed spoiled another

**Found by** the tester of clients (a model).

**How it showed.** The advised `--skip-lines 2` cost a second file its header and first link. The advised `--time-unit ms` put a second file into January 1970.

**Cause.** Options hold for all files.

**Fix.** The command stops if the skipping leaves a header in only some files, or if the unit contradicts the times of only some. So it does if `--src-prefix` would go to a column that is the `dst` of another file.

**What is left.** If no file has a header, nothing tells a skipped title from a skipped link.

**Tests.** `SeveralFilesTest.anOptionThatOneFileNeedsSpoilsNoOther`.
