# A Kafka partition that had outlasted its hold never held a window again

**Found by** the tester of clients and Kafka (a model).

**How it showed.** After one block of 40 s with `--max-hold 20s`, and 30 s without trouble, a block of 14 s made 4,398 links late.

**Cause.** A partition was taken back only when it was seen with nothing unread, or had passed the first open window. A busy one does neither, since windows follow the clock while it is left behind.

**Fix.** It holds again once its time has moved, and lies in an open window. Without the first condition a dead partition could hold the very next window.

**Test.** `WatermarkTest.aBusyPartitionHoldsAgainOnceItsLinksAreInTime`. **Cost.** None.
