# A ranking could still walk past many merged rings

**Found by** a rerun of an earlier tester's script, which failed in 3 of 5 runs.

**How it showed.** After 5 million pairs had joined one ring, a ranking by size took up to 0.19 s, against 0.02 s.

**Cause.** A search for gaps ends at the 1,024th ring that is left, but came only once for about 8,192 that merged. So a last small pass could uncover a long run behind those, and start no search.

**Fix.** There is a search for every 1,024.

**Cost.** By arithmetic, about one more step through the list for each ring that merges in small passes. That was not measured.

**Test.** `RankingAfterMergesTest.aSmallWindowThatUncovers…`.
