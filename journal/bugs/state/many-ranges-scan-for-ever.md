# 20,000 pending ranges were not applied

**Found by** a tester of the fixes to retractions (a model). They were still pending after 59 windows, where 3,000 took 8.

**Cause.** They were slow, and not stuck. The scan tried every rule on every link, and was charged for that. So a pass got through 200 entries in each partition, and not 250,000.
With a range in every window, a scan of over 16 windows also gathered enough rules to make the next one slower still.

**Fix.** The rules are in a tree by their fences, whose branches know their widest ranges (`RuleTree`). A link is looked up there, and counts as four entries at most.

**Test.** `BoundedWorkTest.twentyThousandRanges…`. `QueuedRetractionsTest` compares the outcome with that of one after the other.
