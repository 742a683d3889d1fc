# go-live ended while history was unpublished

**How it showed.** After `ingest --keep-open && go-live`, a cluster was ready and 188 days behind, and called loaded accounts unseen for nine minutes.

**Fix.** The command switches the clock, notes the status's new `due_window`, and waits until that is published. The status also has `behind_ms`.

Waiting before the switch would leave the last window of history open, and call early live links `future` where they now get a retry. Waiting until nothing is due would never end with
windows that are shorter than the lag. And the way back from a restore is a hold, then `go-live`, then the feeds, so the command ends once only a sender holds the rest, and says so.

**Tests.** `FarTimesIT.goLiveEnds…` and `goLiveDoesNotWait…`. Both failed without the wait.
