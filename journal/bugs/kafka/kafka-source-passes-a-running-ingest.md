# After a restore, a source closed the windows of a running `ingest`

Superseded: the coordinator now [closes the windows of a restored cluster](../../decisions/closing/who-closes-after-a-restore.md).

**Found by** the tester of clients and connectors (a model).

**How it showed.** The backup listed a Kafka group, so `ingest` closed no window, and a node of 400m was full after about 430,000 rows. `ingest` then advised starting the group's sources. They closed all of its windows, and 19.6 of 20 million rows were `late`.

**Cause.** [An earlier fix](kafka-groups-that-a-restore-passes.md) had made `ingest` wait for the groups, but not the groups for `ingest`. Its test had a file of one row.

**Fix.** A running `ingest` already has a writer whose mark follows its file. A source of a restored cluster now closes no window past such a mark.
Giving `ingest` a place in the list of groups was weighed too. Backups would have stored it, and a killed `ingest` would have held windows for good, whereas a writer lapses.

**Cost.** One more call of a source whenever it would close a window of a restored cluster on the manual clock.

**Test.** `ReplayBesideIngestTest`.
