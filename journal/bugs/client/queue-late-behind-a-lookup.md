# Links that queued up behind a lookup were late

**Found by** the second tester of the clients (a model), with `client-queue-late-behind-a-lookup.py`.

**How it showed.** A program looked up each payment and then sent its link. Two of three nodes paused for 8 s, and up to 93 of 150 links were `late`.

**Cause.** Only batches had clocks, so the first mark after the outage was the present.

**Fix.** Other calls have clocks too (`OtherCalls`): lookups on any thread, the writer's own marks, and any call of a thread that writes. Three simpler rules failed on paper.

| Rule | Against it |
|---|---|
| Every call counts | A wait for a window would keep that window open. An analyst's thread whose export is refused would stop all publishing. |
| Only a delayed mark counts | A lookup can wait for a partition or get 429s while marks go through. |
| Each slow call goes on from the clock of the last | A loop of large lookups would hold a window for good. Now three in a row add up. |

A change of tags may be refused for want of room that only a close makes. Since the mark now waits for it, its retry says so with `Windlass-Holding`, which tags and retractions now take.

**Tests.** `AutomaticWriterTest.aDelayedCallWithoutLinks…` and `ProgressTest.aQueueBehindSlowLookups…`. `aWaitForAWindow…` and `lookupsThatAreAlwaysSlow…` guard the other side.

**Cost.** Windows wait for a writing client's delayed lookups, and then for up to a second and the grace. Its lookups take a lock twice.
