# Later input that ranked with the open window left no room for that window's own

**Found by** the tester of the fixes to Kafka. It came with `Windlass-Holding` and with letting in the heads of queues.

**How it showed.** A node of 500 MB took 1.5 million links of the next window, with the header or as a burst within the grace. It then refused a single link of the open window. On the wall clock that link was late after 70 s of retries.

**Cause.** Input for later windows cannot run, so it leaves a part of the allowance for the open window's passes. Batches that only ranked with the open window left nothing.

**Fix.** They leave an eighth of the node's backlog free, where other later batches leave a third. A smaller part does not work, since during a shortage a node that is 95% full gets no allowance at all.

**What failed.** At first the refusal reported only the batch's own size. The coordinator then saw room for it, and named no shortage to a sender that was stuck. It now counts the part that must stay free.
The tester's first guess was that a hold could fill the heap or the disk. It cannot: the allowance ends it, and all that was accepted was published.

**Test.** `BudgetTest.laterInputThatTheOpenWindowWaitsForLeavesRoomForThatWindowsOwn`.

**Cost.** About a tenth less of such input fits.

**On a nearly full node** the eighth was under 5% of the memory, which a shortage counts as no room, so the open window was refused all the same. The room that later input leaves now counts to its last byte.
`BudgetTest.aNodeWhoseStateIsNearlyFull…` shows it.
