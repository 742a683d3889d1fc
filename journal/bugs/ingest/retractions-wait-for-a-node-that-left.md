# After a retirement, every retraction was refused

**Found by** a rerun of seed 90215 of the tester of recorded runs (a model). Its judge crashed on a retraction without an id, and a developer (a model) read the record.

**How it showed.** From 2 s after node 5 was retired, each retraction got a 503, "Node 5 did not answer", until the run ended over 100 s later. The cluster was otherwise well.
The death of a node that owns no partition did the same. No release had this bug.

**Cause.** The [search that dates a retraction](../../decisions/ingest/dating-retractions.md) asked every member of the plan. But a member without partitions leaves with no new plan, and only the coordinator learns of that.
A retiring node hands its partitions over first, and so is such a member. The others went on asking it until something else made a new plan.

**Fix.** The search asks only owners. The others have no input. Nor do they need the edition of the deny-list that the search brings, since a node reads that from the voters when it gets a partition.
No other code outside the coordinator calls the plan's members.

**Tests.** `DatingTest.aRetractionIsDatedOnce…`, two of them. Without the fix, the retraction never gets a verdict.
