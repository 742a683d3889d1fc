# Rows with allowed ids counted twice

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** A file that 0.5.0 had sent with `--allow-id` counted again in full. So did the rows of a first `--allow-id` behind the prefix `c_`, once a second was added.

**Cause.** [Setting such rows aside](allow-id-counted-a-file-twice.md) had changed every key of their file. And they were grouped by the doubt about the id with its prefix, which raises none.

**Fix.** `SortedRows` also keeps the old fingerprint. If any of the first 32 keys of that is used, as many as a run has under way, the file keeps the old cuts. The reader now marks which end it had doubted.

**Tests.** `IngestTotalsIT.aFileThatHasGoneUnderTheKeys…` and `allowingASecondId…`.
