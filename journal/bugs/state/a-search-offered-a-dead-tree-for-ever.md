# A search offered a tree that was no longer valid, again and again

**Found by** the new seeds of `MixedRunTest` with retries, after an unrelated change had shifted them.

**How it showed.** A removal in a ring of 15 accounts, in a cluster with no time to spare, searched for 1,200 supersteps and 300 windows. Then its limit left it to a rebuild. Without room for one, it has no limit.

**Cause.** The searching account was still in the stronger tree of an absorbed ring, and so refused the height that its search had found. That makes the offered tree invalid, and the root told the proof. But the proof was paused in that superstep, and missed it. It searched again with the same tree, and to the root each further refusal was no news.

**Fix.** The root answers each such refusal.

**Test.** `MixedRunTest.theSameHoldsWhileWorkRestsAfterFailures`, seed 2.

**Cost.** A few messages.
