# After a restore, a newer group skipped records, and `go-live` passed one that had not started

Superseded: the coordinator now [closes the windows of a restored cluster](../../decisions/closing/who-closes-after-a-restore.md).

**Found by** a tester of Kafka (a model), by reading. Each lead was then run, and was true.

| How it showed | Cause | Fix |
|---|---|---|
| A group that began after the backup was reset too late, and skipped links without a word. | Its offset was held against the first open window, which other groups had moved on. | It is held against the backup's window. |
| Retention had deleted records of such a group. | Only a group that the backup knows was checked. | So is any whose offset a tool has set. |
| `go-live` closed the windows of a group in the backup that had not started, and all its links were `late`. | Only the other sources waited for it, and a restored cluster has no writers. | The switch of the clock first registers that group's writer, for five minutes. `go-live` then names it. |
| The manual's `ingest --keep-open` closed them too, and 8 of 50 links counted. The tester who followed the manual showed this, and the last row, with a real broker. | Its watermark followed only its own file. | It asks the sources' `Convoy` how far it may close, and leaves the rest open. |

A warning in `go-live` would have saved no link, and a wait there would never end for a copy that no source is meant to feed.

**Cost.** Such a copy publishes five minutes later, unless the writer is ended. A new group of a restored cluster needs `--from offsets` if a tool has set its offsets and the topic has lost its start.

**Tests.** `RestoredClusterTest.aNewerGroup…` and `BackupIT.aRestoredClusterKnows…`.
