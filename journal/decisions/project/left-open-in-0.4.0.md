# Bugs that 0.4.0 leaves open, and why

Those who fixed Kafka and memory (models) knew of these, and had left them with no test. For each I looked for a small and safe fix, and built none. The README names the tests.

| Bug | Why there is no small fix |
|---|---|
| [A link behind more later links than fit](../../bugs/kafka/kafka-grace-does-not-fit.md) | A partition's batches are runs of offsets, sent in order. Sending one link ahead needs commits that record such holes. |
| [An `EventSource` across a restore](../../bugs/reads/stream-across-a-restore.md) | It sends back only an event's id, and programs rely on that being a window. |
| [Seeds 31006 and 39380](../../../docs/simulation.md#open-failures), which publish too slowly | I found them last, and only read their logs. Both also fail at `2c1dfffe`. An attempt that has met damaged scratch space could probably start again sooner. |
| [A partition at 2^28 rows](fixed-limits.md) | It needs a migration of all state. A cluster that full needs tens of gigabytes, and a lower `RowLimit` only tests the budget. So its test asks the field that overflows for such a row. |
| [A reset before this release has seen the group](../../bugs/kafka/kafka-reset-over-old-records.md) | It erases the only trace of 0.3.0. To stop at every offset that a tool has set would stop new groups too. |
| [Unfinished batches that vanish and come back](../kafka/kafka-log-changes.md) | A commit has 4 KiB, and each such batch keeps one of a partition's 32 keys. |
| [Letters that a restore of Kafka takes back](../../bugs/kafka/kafka-restored-lacks-letters.md) | The cluster keeps no list of rejected links, and a reset after a restore looks like any other. |
| [An epoch that is used again and starts as before](../../bugs/kafka/kafka-restored-still-skips.md) | That log looks exactly like a truncated one. |
| An epoch that is used again and has transactions | Markers and aborted records can lie at both of its old ends, as if compaction had been there. The source stops, and its advice passes new records. To go by the topic's present `cleanup.policy` would count links twice in silence if that was once another. |
| [Other sources count the wait for a leap's check](../../bugs/kafka/kafka-backfill-runs-ahead.md) | They see only commits, which have no word for that wait. It takes checks that last for all of `--max-hold`. |
| [A partition sends on after a failed check](../../bugs/kafka/kafka-backfill-runs-ahead.md) | Otherwise a source that can make no new connection would read nothing more. |
