# `ingest` counted a grown file's records twice, and lost those of an equal file

**Found by.** The tester of files and everyday use (a model), from the code.

**How it showed.** A job's file that had grown by one row had its whole last batch counted again. A second file with the same batches was called accepted, and added nothing. Both exited with 0.

**Cause.** A key was the batch's number and the hash of its body. That cannot tell a second run from other records that are equal, and takes a batch that has grown for a new one.

**Fix.** No key can settle it, so the command must stop. Keys now follow from the file's first record and the batch's number, and each body carries a mark of the whole content and its real paths. The cluster's 422 then shows any other file that starts alike. Batches go one at a time until one is accepted, since a grown file's last batches have keys that are new. `--as-new` counts the file all the same.

One small batch as a marker was the first idea. Its key would be forgotten after an hour, while a window of a day is still open.

**Test.** `IngestAgainIT.aJobsRecordsAreNeitherCountedTwiceNorLostInSilence`.

**Cost.** A file that was moved between two runs must be moved back. The keys differ from those of 0.3.0, so an interrupted run must be finished by the release that began it. A file whose first record has changed is taken for a new one.
