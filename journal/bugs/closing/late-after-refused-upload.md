# A batch that was refused while it arrived came back late

**Found by** the tester of the fixes to closing.

**How it showed.** With no fault, a batch began to arrive 0.2 s before its window was due. Other uploads then filled the node's room for batches, and it got
a 429 at 1.7 s. The window closed at 2.1 s, and the retry had all its 10,000 links rejected as late. The same 2 s earlier lost nothing.

**Cause.** The closer asks the nodes once, and waits only for what had begun before the question. A body counted from its first byte, but its refusal counted from
when the key's owner heard of it, which was after the question. So the refusal ended the wait that it should have carried on. An owner that refused a forwarded batch
unread had the same fault, and a body that stalled or broke off was dropped with no time for its retry.

**Fix.** When a request that a window may be waiting for ends without a verdict, its node tells the key's owner when it began, and the refusal counts from then. The node also
keeps an unread call in its reports for one retry's time. That covers the notice's way, and a body that broke off, which no owner knows of. Release 0.3.0 ignores the notice.

**What did not work.** Two scripts showed nothing. In the first, other old batches were accepted meanwhile, and the wait for their queues hid the fault. In the second,
the batch was the node's oldest, which is given room first. Holding the first open window for any unread refusal would have been simpler, but a node that
keeps refusing would then take every window to the bound.

**Test.** `ClientsPartTest.aBodyThatIsRefusedWhileItArrivesHoldsItsWindowUntilItsRetryIsRead`.
**Cost.** An upload that ends unread around a window's due time, a malformed one too, holds that window for 2.25 s more.
