# After a 429 the Java client passed the program's queue

**Found by** the tester of the clients (a model), with `client-queue-late-after-429.py`.

**How it showed.** Other uploads filled a node's places for 10 s. Of 110,000 links that had queued up in the program, 27,000 were `late`.

**Cause.** The client took every 429 for a full cluster, which gets room only by a close. So it let go of all windows but those of the refused batch's own links.

**Fix.** That rule is gone. Giving each 429 a cause was weighed, but the queue would still have been late when the cause was memory. Instead the cluster now
[takes what a window waits for](../ingest/behind-more-than-fits.md), and each retry names the client's mark as the time that it holds.

**Test.** `AutomaticWriterTest.aRefusedBatchKeepsTheWindowsOfItsQueueOpen…` replaces a test that demanded the old rule.

**Cost.** While a batch is refused, the windows of the grace before it wait too.
