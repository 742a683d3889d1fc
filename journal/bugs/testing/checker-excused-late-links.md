# The checker excused late links that the promise covers

**Found by** the reader of the project's records (a model).

**Cause.** A call of under a second was owed its window only if it began 0.5 s before the due time. `FaultsIT` also let 1% of timely links be rejected.

**Fix.** Every call is owed its window if it began 50 ms before, beyond the stated error of the clocks. That is for its first byte to reach the node, which the checker cannot see. `FaultsIT` allows no
rejected timely link. The simulation gave a minority 5 s to stop acknowledging, and now gives it the promised 4.5 s.

**Tests.** One row each of `OutagesTest` and `VerifierTest` had expected the excuse, and now expects a violation.
