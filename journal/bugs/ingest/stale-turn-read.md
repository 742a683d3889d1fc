# A replaced owner told a key's old turn

**Found by** the tester of recorded runs (a model).

**How it showed.** A node was paused for 2.5 s, and others acknowledged a key's next turn. Asked after that, the woken node answered `GET /v1/keys/KEY` with the old turn, or with 0. The Kafka source and `ingest`
take that for "the cluster never had this batch".

**Cause.** The owner answered from memory while it thought itself in contact with a coordinator. That lasts longer than a partition needs to move, and old directives in its socket renew it. Writes are fenced by the
journal, but this read touched none. The call is new in 0.4.0.

**Fix.** The owner first reads the journal's manifest from the voters. A successor claims that before it writes, so if it is unclaimed, nothing acknowledged earlier is missing. An empty append would do too,
but would fail on full disks. A retried batch [needs it too](passed-turn-gets-200.md) if its key has a turn.

**Test.** `LastingKeysTest.anOwnerThatWasReplacedDuringAPauseTellsNoOldTurn`, which failed before.

**Cost.** One read of the metadata for each such call, which therefore waits for an election.
