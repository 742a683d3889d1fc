# Each restart of a source renewed --max-hold

**Found by** the first tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** With `--max-hold 20s`, an open transaction and a restart every 12 s, a window was still open after 87 s.

**Cause.** How long a window had been held, and which partitions had been given up, were fields of one process.

**Fix.** While there is a hold, sources store both in a key of the cluster, twice a second, and each goes on from the longest count (`StoredHold`).

**What was rejected.** The commit's metadata: a partition without a leader has no reader to commit for it. The time at which the hold began: stops and waits for the cluster would count.

**Two limits on purpose.** A source that never gets to read stores nothing, unless a leader is missing. Otherwise one that stops with an error at each start would use up the hold, and make a whole backlog late. For the same reason, partitions that were given up stay so only on a live topic, and after a stop shorter than `--max-hold`.

**Tests.** `HandoverTest.aHoldEndsAlthoughNoSourceLivesThatLong`.
