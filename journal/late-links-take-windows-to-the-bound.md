# With a node down, batches that were mostly late took every window to the bound

**Found by** the tester of the fixes to closing (a model). It came with the [wait for queues of which nothing is logged](late-behind-denied-batches.md).

**How it showed.** One node of five was dead. Once a second, a sender posted three links of an hour ago and one of the present. No window closed for 75 s, and then each closed 85 s after its end.

**Cause.** The node that takes a call judged a batch by all its links as soon as one was for an open window. So this one was an hour overdue, which lets an absent node raise the setback to the bound, and it held every open window.

**Fix.** A batch whose median lies in a closed window counts there like one that has nothing for an open window: as the head of a queue, but not as overdue. The key's owner still judges the links that it accepts.

**Test.** `NeverLateTest.batchesThatAreHoursLate…`.

**Cost.** None. While a node is down, such a sender still adds one detour to the lag. It can add more, up to the bound, while other batches are overdue or are pushed back, since it may be a queue like theirs. Beside a sender that was 6 s behind it did so, where the lag had been 12 s.
