# Exports ended a node after a large retraction, and rankings never answered

**Found by** the second tester of the core's answers (a model).

**How it showed.** A `seen` parted 300,000 pairs, and its window's links joined them again. Three exports of that window's merges ended a node of 450m. Each ranking got a 429.

**Cause.** Each call kept several objects for every joined piece of the cluster, and an export was never refused memory.

**Fix.** `Shares` adds the pieces up in sweeps, each of which keeps what fits. An export keeps only the rings whose largest piece was overtaken, and if even those are too many, each page finds its own.
That heap can be refused, before the first page. A ranking adds up only the pieces of its candidates. If those all fall, it goes through the grown rings in batches. Ties go as in 0.5.0, so merges and splits from nodes of both releases agree.

**Test.** `BoundedWorkTest.manyPieces…`. `SplitChecks` now reads every other window with room for six shares.

**Cost.** With far more pieces than fit, the time grows with their square. The batches need a new query, so at first such a ranking was a 500 during an upgrade, as the fix's tester showed. While a node of 0.5.0 answers, it now doubles its candidates as that release did.
