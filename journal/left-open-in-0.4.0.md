# Bugs that 0.4.0 leaves open, and why

Those who fixed Kafka and memory (models) knew of these, and had left them with no test. For each I looked for a small and safe fix, and built none. The README names the tests.

| Bug | Why there is no small fix |
|---|---|
| [A link behind more later links than fit](kafka-grace-does-not-fit.md) | A partition's batches are runs of offsets, sent in order. Sending one link ahead needs commits that record such holes. |
| [An `EventSource` across a restore](stream-across-a-restore.md) | It sends back only an event's id, and programs rely on that being a window. |
| [A partition at 2^28 rows](fixed-limits.md) | It needs a migration of all state. A cluster that full needs tens of gigabytes, and a lower `RowLimit` only tests the budget. So its test asks the field that overflows for such a row. |
