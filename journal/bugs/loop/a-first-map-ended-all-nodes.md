# A job's first `map` ended every node

**Found by** the tester of the record (a model).

**How it showed.** A map that adds 1,000 characters to each record ended five nodes of 600m after 7 MB of input, and again at each start.

**Cause.** Input is prepared as it is logged, on threads that no gate of the heap watched. Only the input's own bytes were bounded.

**Fix.** Preparing stops, and drops its work, once the job has made 16 times its input. The pass then prepares under its own gate, and fails its window or gets smaller. The results of maps now count in the account too.

**Test.** `FullHeapIT.aFirstMapThatMakesTooMuch…`.

**Cost.** Such a job runs its maps at the close, and some of them twice.
