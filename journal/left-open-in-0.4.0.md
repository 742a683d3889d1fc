# Bugs that 0.4.0 leaves open, and why

Those who fixed Kafka and memory (models) knew of these, and had left them with no test. For each I looked for a small and safe fix, and built none. The README names the tests.

| Bug | Why there is no small fix |
|---|---|
| [A reset](kafka-reset-counts-twice.md) over records that 0.3.0 sent | Its commits do not say where the group began. Taking all earlier offsets for counted would silently skip the history before `--from latest`. |
| A reset past 16 leader epochs | A commit has 4 KiB. Taking all older epochs for counted has the same fault, and also skips records that an unclean election brings back. Older ranges would need pages in the cluster, as debts have. |
| [A link behind more later links than fit](kafka-grace-does-not-fit.md) | A partition's batches are runs of offsets, sent in order. Sending one link ahead needs commits that record such holes. |
| [An `EventSource` across a restore](stream-across-a-restore.md) | It sends back only an event's id, and programs rely on that being a window. |
| [A partition at 2^28 rows](fixed-limits.md) | It needs a migration of all state. A cluster that full needs tens of gigabytes, and a lower `RowLimit` only tests the budget. So its test asks the field that overflows for such a row. |
