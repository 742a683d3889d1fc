# A small node spent a pass in full collections

**Found by** the rerun of the scripts of 0.4.0 on 0.5.0: `long-paths-run-out-of-heap` counted 34 full collections, and allows 29.

**How it showed.** A node of 450m, with a heap of 124 MiB, took 1.2 million links with long kinds. It kept working, but stood still in a full collection every 0.3 s.

**Wrong guesses.** The script is about paths, but 36 of 37 collections came before the first call for one. From that we first concluded that the script counted the wrong thing.
Yet each of them left only about 50 MiB live, so none should have been needed.

**Cause.** Two flags that were chosen apart did not fit together. A heap under 192 MiB keeps a fifth for young objects, and every heap began its marking at 65%. That left 15%, which the old regions took
in less than the 100 ms of a marking. They grew that fast because young collections came every 20 ms, and whatever outlived one or two was promoted.

| Marking from | Tenuring threshold | Survivor ratio | Full collections, 16 shared cores | On one core |
|---|---|---|---|---|
| 65%, as before | 1 | 8 | 35, 36 | 35 |
| 65% | 15 | 8 | 33 | |
| 40% | 1 | 8 | 32 | |
| 65% | 4 | 2 | 25 | |
| 45% | 1 | 2 | 19 | 21 |
| 55% | 4 | 2 | 14 | 8 |
| 45% | 4 | 2 | 9, 9 | 6 |

**Fix.** `JvmSizing` has one set of flags for small heaps: 55%, 4 and 2. No single change was enough. We did not take 45%, since that is near what is live in a busy small node, which would then mark without a break.
Larger heaps are as before.

**Test.** The script, which now passes unchanged. `MemoryBudgetTest.aMarkingStarts…` guards the room that the flags leave, since a count of collections would depend on the machine's speed.
