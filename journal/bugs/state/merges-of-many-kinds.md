# Links with many distinct kinds ended the node

**Found by** the tester of stress (a model).

**How it showed.** Plain ingest with a UUID as each link's kind ended a node of 450m after 2.4 million links, and again after each restart.

**Cause.** All partitions grow alike, so all had a merge under way. Each held a block of up to 128 runs, and over 65,536 texts, which it pruned only after a whole slice. The account saw none of it.

**Fix.** A node already works on one merge at a time, for 200 ms. Now the others rest, and keep only their places in their runs. The one at work takes as many runs as fit a twelfth of the heap, by their largest blocks. It prunes its texts by their bytes after every round, and counts under `indexes`.

**What failed.** I first meant to have each merge reserve its heap, and the others wait. A long merge would then have kept the small ones of all other partitions waiting.

**Test.** `StoredSetsTest.addingAndMerging…` and `LimitsTogetherIT`. The seeded tests of sets now rest their merges and limit them.

**Cost.** A rest ends a block early, and one block of each run is read again after it.
