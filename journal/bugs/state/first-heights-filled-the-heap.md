# The first heights of a small ring filled the heap

**Found by** the tester of removal (a model).

**How it showed.** A node of 520m had 32 partitions of 120,000 accounts. Three pairs of a ring of 400 were retracted, and every attempt ran out of heap.

**Cause.** If the dense table of heights lacked at most 131,072 rows, the first offer added them all, in every partition in the same pass.

**Fix.** Rows are added that way only if they fit half of the partition's spare heap. Otherwise the ring's heights are sparse rows, and the dense table grows by the flood's own steps.

**Test.** `OddShapesTest`, shape `FIRST_HEIGHTS`.

**Cost.** None was measured.
