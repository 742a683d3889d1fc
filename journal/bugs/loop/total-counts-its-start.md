# total-counts-its-start

**Found by** the tester of jobs and reads (a model), by reading.

**Cause.** `longTotal(100, Long::sum)` was allowed, and described as a total that is 100 if no key contributes. But every thread of every partition starts from that value, so the result depended on the cluster.

**Fix.** A job is refused as it is defined if folding a total's start with itself changes it. That is exactly when the number of copies matters, so `longTotal(100, Math::max)` stays allowed. `TotalsTest` shows both.

**Cost.** Such a job of 0.3.0 must be changed before it starts again.

**Beside it,** `sssp` took a distance that had overflowed for none at all. It now stores `Infinity` (`ShortestPathsTest`). My first fix refused such weights, which would have failed a window whose input 0.3.0 had accepted.
