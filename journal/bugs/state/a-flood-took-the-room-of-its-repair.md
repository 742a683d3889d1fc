# One retracted pair took a quarter of a node's memory

**Found by** the tester of removal (a model).

**How it showed.** A pair in a ring of 6,000 took a node from 71% to 96% full, and writes were refused. A pair that cut 16,000 accounts off a giant took one from 80% to 95%, and then stayed pending.

**Causes.** A search that waited for any tree made all floods go on, a giant's too. And each pass let a flood take half of the spare memory, until none was left to move the piece.

**Fix.** A wait in a small ring drives only the queue of small rings. A flood's sparse rows may take half of the spare memory in all. The two nodes now end at 71% and 87%, with the retractions applied.

**Tests.** `ReserveTest.aRemovalInASmallRing…` and `aFloodLeavesTheMemory…`.

**Cost.** Where memory is tight, a flood stops sooner, and searches are longer. Rings of over 65,000 accounts still share one queue.
