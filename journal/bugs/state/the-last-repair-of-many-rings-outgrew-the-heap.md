# The last repair of a removal from many rings outgrew the heap

**Found by** a tester, which was a model. 0.7.0 has it too.

**How it showed.** One node of `600m` retracted 200,000 rings of two by their time. An attempt failed with "needs more than the 84 MiB of heap", the window ran again, and the removal took 27 to 40 s.

**Cause.** The last repair of a prepared removal holds all rings that lose accounts. `Slice.beginLast` measured them against the limit for the busiest partition, which is four times the average one's. But many rings fill all partitions alike.
The check of the average came two supersteps later, when the heap was already full. Where the heap did hold, that check counted as "too many entries", and so the same repair was tried 16 times before a rebuild took over.

**Fix.** The rings count against the average partition's limit before any is asked about, and too many go to a rebuild at once. The same removal then took 11 s, with no failed attempt. With 132,000 rings, just under the limit, the move ran and fitted.

**A wrong first fix** guessed that a ring takes 384 bytes, and turned to the rebuild while links were still being read. But the old code moved 120,000 rings without trouble, which is nearly three times that bound. The limit was right, and only applied too late.

**Test.** `LargeRemovalTest.aRemovalFromVeryManyRingsKeepsToTheHeap` held 1,128 KiB before, where 512 are spare.

**Cost.** None measured. A removal that has this many rings in only one partition now needs a rebuild too.
