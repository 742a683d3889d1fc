# A job with some hundred totals ended every voter

**Found by** the tester of library assumptions and the commit path (a model).

**How it showed.** A job published 500 sums. At window 62 the coordinator halted because the control record had passed 900,000 bytes, and so did each successor, also after a restart.

**Cause.** Each commit holds its totals by name. Commits left the record in pages of 64, and a batch added up to 512 at once. Nothing counted bytes.

**Fix.** A page also ends at 64,000 bytes, and a batch has only as many windows as fit into 256,000 by the job's declared totals. One window's totals may take 200,000 bytes, and past that the window
fails with its cause. A stuck cluster recovers, because its first write is a new plan, and pages are split off after every write. A coordinator that finds a page already written takes it as it is, since one of
release 0.3.0 ends pages elsewhere. The cache of pages is bounded by its totals too.

**Test.** `ManyTotalsTest`.

**Cost.** A job with hundreds of totals runs a backlog in smaller batches. The voters still keep every kept window's totals, names included, in their heap.
