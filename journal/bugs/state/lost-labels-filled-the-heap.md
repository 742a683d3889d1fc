# Retracting labels filled the heap

**Found by** the tester of removal (a model). The second cause showed in the new `OddShapesTest`.

**How it showed.** One request retracted the smallest ids of 16 rings. With 32 partitions at 900m, every attempt ran out of heap.

**Causes.**

- Each partition tried 2,048 ids for each ring, whatever its heap.
- A ring of under 64 accounts for each partition that loses its label is joined anew as a whole. Such rings fill all partitions alike, yet each partition took the fourfold share that is meant for the busiest.

**Fix.** The ids that are tried fit the heap, and a scan finds the label if they do not suffice. Whole rings may fill only a partition's own share, and the removal is then prepared in slices.

**A wrong guess.** Asking every partition about every ring looked unbounded too. It is not, since only rings of over 64 accounts for each partition ask. That limit was taken out again.

**Test.** `OddShapesTest`, shapes `FEW_LABELS` and `MANY_LABELS`. With 4 MiB of spare heap on 17 partitions, the loops held 34 and 11 MiB before, and hold 2.2 and about 6. The first limit, of 256 bytes for each leaving account, left three of ten seeds up to 11% above the test's bound of twice the spare heap. It is now 384, as for joining a link.

**Cost.** With a small heap, a label is found by a scan more often.
