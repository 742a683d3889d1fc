# A rebuild outgrew the heap

**Found by** the second tester of the core's answers (a model).

**How it showed.** One `seen` under 100,000 links a window with kinds of 64 bytes, on a node of 450m. A window failed at every attempt once the rebuild was joining.

**Cause.** A slice of stored links and the arrears were each sized against all of the spare heap, and were joined together. Neither counted kinds.

**Fix.** Both are joined in parts that fit that heap together, kinds included. A slice is read in bounded pieces.

**What failed.** I first made the slices smaller. Under steady input the store then grew faster than they read it: no retraction was applied in 20 windows, and `RebuildTest.linksThatComeFaster…` failed. With whole slices in parts, two were.

**Test.** `LimitsTogetherIT`, and `BoundedWorkTest.aRebuildJoins…`.

**Cost.** On a small heap a slice takes two to four times the supersteps.
