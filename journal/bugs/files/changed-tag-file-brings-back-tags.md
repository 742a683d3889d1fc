# A changed file of tags brought back tags that had been removed

**Found by** a model, while it designed [tags with times](../../decisions/files/tags-with-times.md).

**How it showed.** A file of chargebacks was sent, an analyst cleared one account, and the file was sent again with a new row. The account had its tag again.

**Cause.** Only whole batches were recognised, by a key made from their rows. One new row gave a batch a new key.

**Fix.** `ingest` sends each row's time as its *stamp*. Partition 0 keeps a hash of each stamped change on disk, and drops a repeat (`Stamps`). An export carries the stamps. [The decision](../../decisions/state/which-change-of-a-tag-counts.md) has the options.

**Tests.** `IngestTagsIT.theOldRowsOfAChangedFile…`, on both clocks, `MoveIT.theOldRowsOfAFileOfTags…` and `TagOrderTest`.

**Cost.** An entry of two 64-bit numbers on disk for each row, for good, and a lookup for each row.

**What is left.** Rows that 0.7.0 sent have no stamps, and nothing else was kept of them. So the first run of such a file after the upgrade can still bring a tag back, if the file has changed.
