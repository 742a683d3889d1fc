# A restored cluster refuses old tag rows that its backup lacks (open)

**Found by** a tester (a model) of [the fix that brought stamps](../files/changed-tag-file-brings-back-tags.md).

**How it showed.** A chargeback that was dated before a backup's end was accepted after that backup. In the restored cluster, `ingest --tags` refused it as `late`, and its account had no tag. The manual states that refusal, but also says to send later changes of tags again.

**Cause.** `TagUpload.refuseNextWindow` goes by the row's date. It is there so that rows which the backup has do not bring back tags that were removed since.

**Why it is open.** No fix has been built yet. These were considered:

| Option | Against it |
|---|---|
| Send all rows, and let the stamps drop repeats | Rows that 0.7.0 sent have no stamps, even in a later backup. Their removed tags would come back without a word, which is worse than a refusal. |
| The same, if the cluster's whole history has stamps | Nothing records that, through upgrades, moves and restores. |
| Refuse a row only if its account's tag was removed and its stamp is unknown | This looks right, and leaves few rows in doubt. It needs a way to ask for both. |

Each also ends the promise that rows from before the backup's end are `late` and change no tag.

**Test.** `IngestTagsIT.aReplayTakesAnOldRowThatCameAfterTheBackup`, an expected failure.
