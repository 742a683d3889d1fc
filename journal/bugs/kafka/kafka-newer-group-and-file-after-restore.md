# After a restore, no order kept both a newer group's links and a file's

Superseded: the coordinator now [closes the windows of a restored cluster](../../decisions/closing/who-closes-after-a-restore.md).

**Found by** the tester of clients and connectors (a model), with real brokers.

**How it showed.** A group began after the backup, which listed no other. With `ingest` first, as one page said, the group's links were `late`. With the source first, as another said, 25 of the file's 30 were.

**Cause.** Each closed windows before the other had started. [A source waits for a running `ingest`](kafka-source-passes-a-running-ingest.md), and `ingest` for a group that is listed or has started. Nothing held the windows between the two starts, unless a listed group had yet to start.

**Fix.** If the backup lists no group, sources close no window until one has been closed, as they already did after a backup of 0.5.0. So one order always works: newer groups, `ingest`, listed groups, `go-live`. It also keeps one newer group from passing another that starts later.

**What stays.** An `ingest` that runs before a newer group has started still closes its windows. No node can know of that group: the backup is older than its first call, the first cluster is gone, and neither nodes nor `ingest` talk to Kafka. A restore with such a group equals one without, byte for byte, until the group starts.
In the one without, `ingest` must close windows, or a file that is larger than the open windows' room never gets in.

**What was rejected.**

| Option | Why not |
|---|---|
| Sources first, then `ingest --late restamp` | The file's links would count in other windows than at the first cluster. |
| `ingest --keep-open` closes windows only once the cluster is full | It would save a forgotten group with a small file and lose it with a large one, so a rehearsal would mislead. |

**Cost.** After the restore of a backup with no group, a source with no `ingest` beside it publishes nothing until `go-live`, a move of the watermark, or a start with `--from offsets`. Its log says so.

**Tests.** `ReplayBesideIngestTest.aGroupThatBeganAfterTheBackup…`, and `anIngestThatRunsBeforeANewerGroup…`, which is expected to fail. Earlier tests in which a source closes the first window after such a backup now give it `--from offsets`.
