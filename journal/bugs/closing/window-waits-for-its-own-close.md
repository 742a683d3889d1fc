# A window waited 85 s for batches that only its close could make room for

**Found by** `DelayedBatchesTest.aQueueDrainsIntoNodesWithFewPages`, in round 8151, as verdicts that took over 60 s. We had listed it as a run without late links. It had them, but the test stopped before it counted them.

**How it showed.** After an outage of 20 s, nothing was accepted for 74 s. Then the bound closed eleven windows at once, and their queued links were `late`. With the components job in place of the test's sums, about 50,000 of 271,000 links were late
in each of four runs.

**Cause.** The heap had turned away batches of later windows that the open one might have links behind, so they [ranked with it](../client/late-in-link-writer.md). They filled the budget of memory, and the rest of them were refused in the open window's name.
Their room could come only from its close, which waited for them.

**Fix.** The coordinator tells each node how much room the cluster would have without its waiting input, whenever none of that can run before a close. A node that has no allowance for such a batch even so stops waiting
for queues, in that window and those of the next 30 s. These batches also leave room for the refused ones of earlier windows now.

**What failed.** At first the coordinator took the cluster for stuck once some node had wanted room for a second with no pass running. Every accepted batch reset that, so windows of 1 s closed one in 3 s without ever counting as stuck,
and 2,000 links were late. It now asks whether a pass is possible. Ending the ranking along with the wait was wrong too: the smaller room made the queue drain at 0.8 windows a second.

**Tests.** `DelayedBatchesTest.aWindowDoesNotWaitForBatchesThatOnlyItsCloseMakesRoomFor` and `aQueueOfLinksDrains…`.

**Cost.** One field between nodes. Under a coordinator of 0.3.0, which does not send it, such a window still waits until the bound.
