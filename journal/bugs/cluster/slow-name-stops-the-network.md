# One slow name had healthy nodes reported down

**How it showed.** A dead node's name took 5 s to fail. Three healthy nodes were reported down, and ingest paused for up to 7.1 s.

**Cause.** Netty and BookKeeper's client both look a name up on the thread that connects, and that thread carries every other peer's frames.

**Fix.** `HostNames` looks names up on threads of its own, once at a time for each. After half a second the last address stands in, so a slow name server does not cut off a live node either.
BookKeeper resolves before any hook of ours runs. It is therefore given a literal address that means nothing, and a handler in the connection puts in the right one.

**Test.** `HostNamesTest`. On five real nodes with that dead name, the longest gap between two batches in 60 s was then 0.3 s, and no other node was reported down.

**Not changed.** ZooKeeper looks up the voters' names itself.
