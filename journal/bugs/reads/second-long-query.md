# A second long query held up all reads of its partition

**Found by** the author of [the fix for long queries](query-over-three-seconds.md) (a model), who left it open.

**How it showed.** With two long queries in one partition, a short one behind them waited until the first had ended. So a few heavy reads kept other queries from their turn.

**Cause.** Only one query of a partition may leave the queue, since each holds heap that no account has. The second stayed at its head.

**Fix.** The second gives up its work after 500 ms, and waits in a line of long queries with no thread and no such heap. A query changes nothing, so it can begin again.

Letting more of them run side by side was rejected: each may keep 512 KiB of old values for a table, in every partition of a small node. Putting the second off after 100 ms would waste much of the work of a crowd of middling queries.

**Tests.** `PausedQueryTest.endlessQueries…` with two in each partition, and `severalLongQueries…`.

**Cost.** A partition's queries of over 500 ms run one after another, where two ran at once. Each that is put off wastes 500 ms, for which those behind it wait.
