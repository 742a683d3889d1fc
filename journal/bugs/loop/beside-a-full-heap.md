# Beside a loop that nearly fills the heap

**Found by** the tester of the fixes to memory (a model), by reading.

## A cut that did not fit failed its window

A loop with 58 MiB of state in a heap of 132 MiB ran well until it was 5 s old and was saved. The guard refused the encoded copy, and so the window failed at every try.
A cut only saves time. Its refusal is now its own: the member says so on the next barrier, nobody records the cut, and the pass makes no other. The earlier cut stays valid.
`FullHeapIT.aWindowGoesOnWithoutACutThatDoesNotFit` replaces the test that asserted the failure. A node of 0.3.0 would record the partial cut, and an attempt that resumes from it fails as unavailable.

## Calls did not give way

The account lent calls up to 46% of the heap, although the guard had let a loop take 82%. While a loop is large enough for the guard to watch it, calls now borrow only as much as keeps the older objects under 88%.
Their own parts stay. `HeapGuardTest` shows it; I did not try to end a real node this way. Garbage counts as taken, so some calls wait for a collection.

## Packed marks after an upgrade

They take up to a page more for each table and archive. That cannot end a node: pages past the bound are mapped from scratch files, and the budget refuses input.
