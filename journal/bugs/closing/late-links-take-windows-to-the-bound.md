# With a node down, batches that were mostly late took every window to the bound

**Found by** the tester of the fixes to closing (a model). It came with the [wait for queues of which nothing is logged](late-behind-denied-batches.md).

**How it showed.** One node of five was dead. Once a second, a sender posted three links of an hour ago and one of the present. No window closed for 75 s, and then each closed 85 s after its end.

**Cause.** The node that takes a call judged a batch by all its links as soon as one was for an open window. So this one was an hour overdue, which lets an absent node raise the setback to the bound, and it held every open window.

**The first fix** counted a batch whose median lies in a closed window as the head of a queue for the first open one, but not as overdue. That was not enough. The outside check stalled at its first fault, in two runs of two: no window
for 45 s after one kill. Its slow senders keep the setback rising, and its late batches then held the first open window for all of it. A sender that is merely behind moves on from window to window, but a late one never does.

**Fix.** Such a batch shows no queue at all, as before. And the node that takes a call goes by the median alone. It had estimated the earliest link from the latest, which may be one that is rejected as `future`.

| Outside check, seed 11, `--light`, one run each on a busy machine | Worst lag after a kill | After a pause |
|---|---|---|
| Before any wait for unlogged queues, at `3897b26a` | 18 s | 21 s |
| With the first fix | over 45 s | not reached |
| Without the head for late batches | 29 and 30 s | 39 and 33 s |
| And by the median alone | 21 s | 29 s |

**Tests.** `NeverLateTest.batchesThatAreHoursLate…`, two of them.

**Cost.** A link behind a long run of wholly late batches can be late again, which `ClientsPartTest` shows as a known bug. [A later attempt](late-behind-batches-without-an-age.md) gave such a head the setback of outages alone.
I first kept the head for batches with no valid link. The tester of this fix (a model) showed the same stall with one invalid or empty batch a second, so those are treated alike.
