# A sender of small batches hid a shortage

**Found by** the tester of the fixes to closing (a model).

**How it showed.** A node at 72% of its budget had no room for a batch of 4 MB. Beside a second sender of single links, no shortage was declared and nothing named memory. The window closed at the bound, and all 230,000 links were `late`.

**Cause.** A node reported only the room that its last refused batch wanted, and forgot even that when any batch got in. So the lack of room never lasted long enough to count.

**Fix.** It reports the largest want of the last 5 s, until a batch as large gets in.

**Test.** `BeyondTheBoundTest.aSenderOfSmallBatchesHidesNoShortage…`.
