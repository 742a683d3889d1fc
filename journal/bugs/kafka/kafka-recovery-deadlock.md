# After a change of leader, a busy partition took the room of the open window

**Found by** the tester of the fixes to Kafka. It came with `Windlass-Holding` and the wait for producers.

**How it showed.** On a node of 400 MB, a partition got a new leader in window W, and, after the grace, a million links of later windows. Another had one link of W in an open transaction.
That link was refused for lack of memory, and W was still open 40 s later, with each side waiting for the other. A first try with 500 MB ended before the allowance was used up.

**Cause.** While the source waited for producers, it sent all of the partition's batches as ones that W waits for, although no verdict could have ended that wait. The node let them take all of its allowance.

**Fix.** A batch names the time that its partition's delivered links have reached. The node's part is in [burst-shuts-out-open-window.md](../ingest/burst-shuts-out-open-window.md).

**Test.** `WatermarkTest.aWindowThatWaitsForProducersDoesNotClaimToWaitForLaterBatches`.

**Cost.** Those batches are pushed back sooner.

**What is left.** An earlier form of the run wrote 125,000 links a second from the end of W on, and stalled with the fix too. There W really waits for the 5 s of grace, and those links alone
exceed the node's allowance of about 560,000. The cluster reports a shortage of memory, which stays until it has more.
