# A source that stayed in its group through a restore of Kafka skipped records

**Found by** the tester of the fixes to keys and Kafka (a model), from the code. I then showed it on a real broker.

**How it showed.** A broker was restored from a cold copy while the source was paused, and took 150 new records. The source woke as a member of its group, and went on at its old offset. The first 100 were neither counted nor given a letter, and nothing was logged.

**Cause.** The restored broker used its leader epoch again, so no sign of a changed log appeared. [The check of each epoch's first record](kafka-restored-skips-records.md) ran only when a source took a partition and found an old commit.

**Fix.** Records of a restored broker can only arrive over a new connection. When the consumer's own counters show that it has lost one and made one, the source drops what that poll brought, and opens its partitions anew. Each opening now compares the records of the epoch in which reading goes on. If they are others, the source stops with the command for a reset, after which each record counts once.

**What was rejected.** Watching for a commit that has gone back: a commit that is retried through the outage overwrites the evidence. Checking after each silence of some length: on a starved machine the check makes the next silence.

**Test.** `ForgetfulGroupTest.aSourceThatStaysInItsGroup…`.

**Cost.** One or two fetches for each partition that is opened. After any broker's restart, all of a source's partitions finish their batches and are opened again.
