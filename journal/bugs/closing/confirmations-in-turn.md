# A window waited for requests that began long after it was ready

**Found by** `DelayedBatchesTest.windowsGoOnClosingWhileSomeBatchIsAlwaysUnread`, in round 8150.

**How it showed.** With three in ten requests turned away unread, a window was still open 18 s after it was due. The last batch that it could be owed had been read 5 s earlier.

**Cause.** The closer had one question to the nodes under way at a time. A window that became ready meanwhile was asked for only once the earlier ones had closed, and then waited for all that had begun to arrive
until then. So two slow batches cost the sum of their times.

Reading showed a fault in the other direction too. If a later window of a question began to wait for a retry, and that wait ended before the answer came, the old question still counted for it.
The retry might then be arriving, unseen.

**Fix.** Each window is asked for as soon as it is ready, and loses its question when it waits for a retry again.

**Test.** `DelayedBatchesTest.aWindowWaitsForNoUploadThatBeganAfterItWasReady`. The second fault has no test.

**Cost.** While windows are overdue, there is one question for each, and not one for each close.
