# voters-outgrow-their-heap

**Found by** the review of the design (a model), by arithmetic.

**How it showed.** Three real nodes of 0.3.0 with `--memory 4g`, as in the sizing example for UUIDs, were given znodes in the shape of the catalog's: five for each ledger, with a copy of a real record. They
took 1.97 KB of heap for a ledger, and 0.66 KB encoded. From 130,000 ledgers on, writes stalled for 2 to 4 s at each snapshot, and from 168,000 that cost elections of 6 to 18 s, on a machine with four times more work than
cores. At the example's 203,000 all three still ran, with no warning. One was killed, and ended with an `OutOfMemoryError` as it started.

**Cause.** The metadata was in no account and no budget. That includes the pages of the windows' history, with their totals.

**Fix.** A voter counts its tree and two encoded copies in its node's account, so calls give way to it, and reports that. A new budget, `metadata`, warns and then refuses input at a quarter of the heap, or half on a voter without
partitions. Counting the tree covers every kind of record, where a count of ledgers would not. The sizing has a row for voters. A long journal now also takes larger ledgers, which halves the example's number.

**Tests.** `BudgetTest.votersWhoseMetadata…` and `ZooKeeperMetadataTest.whatIsStoredIsCounted…`.

**Cost.** A cluster whose voters are near the end of their heap now refuses writes, where it ran until the next restart. A voter of 900 MB in a small cluster lists about 13,000 ledgers.
A snapshot still holds the metadata's writes for a time that grows with the tree.

## Counters of deleted keys

The reader of the libraries (a model) saw that ZooKeeper keeps counters for every top-level name for good, and each page of history has its own. Nothing reads them, so the voter now has no provider of metrics.
`ZooKeeperMetadataTest.aDeletedKeyLeavesNoCounterBehind` shows it.

## On real nodes afterwards

The same three nodes warned at 44,000 ledgers, refused links at 56,000, and published what they had accepted. At 104,000, the limit for a voter without partitions, one was killed, caught up and voted again. With more memory the shortage ended.
