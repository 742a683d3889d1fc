# A watermark during a restore made the links after the backup late

**Found by** the tester of the operator's tools (a model). The lists were found by going through every call that changes something.

**How it showed.** During an unfinished restore, `POST /v1/watermark` and `POST /v1/clock` got a 200. The windows after the backup's were published empty as soon as the restore
ended, and their links were `late`. A sender that had outlived the old cluster was enough. An account that was added to a watchlist got a 200 too, and was gone once the restore had been run again.

**Cause.** Only ingest and commits asked whether a restore was under way.

**Fix.** The coordinator refuses both calls, and checks again in the write that would store them. It is a 409, because a client would retry a 503 until the restore ends, and do the same harm then.

| Other call | During a restore |
|---|---|
| any change to a watchlist | 503, since the restore replaces lists by name. The retry then applies to the restored list |
| removing from the deny-list | 503, since the restore adds its entries again |
| adding to the deny-list, revoking a token | allowed: the restore only adds to both |
| holds | allowed: they only keep windows open |
| cancelling or resuming the job, changes of nodes | allowed: they change nothing that a backup holds |

**Test.** `BackupIT.anUnfinishedRestoreLetsNoWindowCloseAndNoListChange`.

**Cost.** On a manual cluster that has published nothing, a node without a coordinator puts those changes to lists off, since it may not have heard of a restore.
A call that arrives before the restore begins, or after it ends, cannot be told from the operator's own, unless it names its cluster.
