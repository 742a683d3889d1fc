# One retraction stopped publishing for good

**Found by** the tester of stress (a model).

**How it showed.** A node of 600m with 40 partitions got a `seen` for 2.5 million links. An empty window then failed for heap at every attempt, also after a restart. A hub whose million links had kinds of their own did the same on 8 partitions.

**Cause.** The marking read 32,768 entries in a superstep and handled 250,000 in a pass, and each partition's sets gathered 65,536 before they sorted them. None of these followed the heap, the number of partitions or the bytes of kinds.

**Fix.** All three follow the partition's spare heap. The last two count bytes. A repair's reads are bounded in the same way, and it counts the kinds that it keeps.

**Test.** `BoundedWorkTest.aPassMarksNoMoreLinks…`, `StoredSetsTest.addingAndMerging…` and `LimitsTogetherIT`.

**Cost.** Under 16 MiB of spare heap for each partition, marking takes more supersteps and passes.
