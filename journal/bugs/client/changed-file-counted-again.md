# A file that had grown counted its old rows again

**Found by** the reader of the documents, which admitted it.

**How it showed.** After `ingest --keep-open`, the same file with one more row left each old row twice in its window's `links`.

**Cause.** Keys follow from the whole file, and an open window could not be read.

**Fix.** `ChangedFiles` knows a file by its first or last link, and leaves out the rows that open windows have. See [the decision](../../decisions/client/a-changed-file.md).

**Tests.** `IngestTotalsIT.aFileThatHasGrown…` and `anEditedFile…`.
