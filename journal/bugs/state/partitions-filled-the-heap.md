# Nodes that took over many partitions ran out of heap

**Found by** the tester of the core (a model).

**How it showed.** Five nodes of 600m had 600 partitions, and were at 12% of their budget of memory. Two were killed, and the others ended with an `OutOfMemoryError`.

**Cause.** Each copy of a partition took 0.5 MB of heap while empty, mostly for the files and block caches of its 300 logs. No budget counted that.

**Fix.** A log gets those only once it is longer than a page. A histogram had 300 KB for each copy with the caches' arrays left out, and the rest is 75 KB by arithmetic, so a copy is reckoned at 240 KiB. All copies may take half of the heap:
standbys stay on the disk beyond that, no plan gives a node more, and the budget reads full if a loss would.

**Test.** `ForecastTest.emptyPartitionsThatWouldFillAHeap…`. The rule for standbys has no test of its own.

**Cost.** With hundreds of partitions on a small node, fewer standbys are in memory, so a failover takes longer. The figure is the components job's, and is not in the account of the heap.
