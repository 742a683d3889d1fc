# One repeat for each of many ids at their cap stopped publishing

**Found by** a tester of the core (a model).

**How it showed.** 500 shops had exactly 10,000 customers each, which was their cap, on a node of 384m. A window with one repeated link for each ran out of heap in every attempt.

**Cause.** A sighting that may take an id past its cap has its stored neighbours read. `Census` collected those of all such ids before it decided any, so one link could cost 10,001 rows twice. This is the window's own work, so it cannot be left out, and smaller passes did not help enough.

**Fix.** It reads and decides for as many ids at a time as fit the heap. Ids whose links are spread over partitions are asked about in rounds.

**Test.** `CapsTest.manyIdsAtTheirCapAreCountedInLittleHeap`.

**Cost.** Such a window takes two more supersteps for each round. It still reads all those links.
