# One row from a fast clock made all live links late

**Found by** the tester of files and everyday use (a model).

**How it showed.** `ingest history.csv --keep-open && go-live`, with one row 8 hours ahead among 1,000. Both commands exited with 0, and every live link
was then `late` for 8 hours.

**Cause.** A file that started in the past could take the watermark up to a day past the present, on the word of one row. `go-live` compared nothing.

**Fix.** `Horizon` decides, when the rows first pass the present, whether those that are left are strays or a replay. Strays move the watermark no further
than the last row before them. They are sent all the same, and the cluster refuses those that the wall clock would refuse too. So batches and keys no longer depend on the clock,
which had made a second run fail with 422. The coordinator refuses the wall clock while the present is closed. In the last minute of that it answers 503, which
clients retry, so a backfill that has closed the present window still goes live.

| Option | Against it |
|---|---|
| Never pass the present | A generated file that starts now and covers an hour is a replay that worked. |
| Accept the strays, and only keep the watermark back | A day of them would take the room for input, and nothing could free it. |

**Tests.** `FarTimesIT`, and `FarWatermarkTest.theWallClockDoesNotStartBehindTheWatermark`.

**Cost.** A replay that crosses the present with only a few rows, or with at most half of them under `--keep-open`, now has those refused as `future`. A file that lies
wholly ahead is still taken for a replay, however short; `go-live` then says so.
