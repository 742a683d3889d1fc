# After a change of leader, a busy partition took the room of the open window

**Found by** the tester of the fixes to Kafka. It came with `Windlass-Holding` and the wait for producers.

**How it showed.** On a node of 400 MB, a partition got a new leader in window W, and then 2 million links of later windows. Another had one link of W in an open transaction.
That link was refused for lack of memory, and W was still open a minute later, with each side waiting for the other. A first try with 500 MB ended before the allowance was used up.

**Cause.** While the source waited for producers, it sent all of the partition's batches as ones that W waits for, although no verdict could have ended that wait. The node let them take all of its allowance.

**Fix.** A batch names the time that its partition's delivered links have reached. The node's part is in [burst-shuts-out-open-window.md](burst-shuts-out-open-window.md).

**Test.** `WatermarkTest.aWindowThatWaitsForProducersDoesNotClaimToWaitForLaterBatches`.

**Cost.** Those batches are pushed back sooner.
