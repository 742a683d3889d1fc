# A link was late behind a batch for the next window that kept getting 429s

**Found by** the author of [the fix for slow calls](late-behind-next-window.md), who left it open. The tester of the fixes to closing (a model) suspected the same of an upload that breaks off after the due time.

**How it showed.** Disks were short for 15 s, from 2 s before a window was due. The sender's first batch was for the next window, and the link behind it was `late`. So was a link behind a burst that the budget of memory pushed back,
and one behind an upload that broke off 0.2 s after the due time.

**Cause.** A refused batch may have room only after a close. Nothing told that case from the others, so a 429 held the earlier windows for 8.5 s at most, and a full node went by a batch's own window. Only the heap's refusals let a batch in
early. And a broken upload was taken to have begun when it broke.

**Fix.** One rule replaces those limits: a refused batch holds every window that was not due when it was begun, and ranks with the first open one from its retry on. It gives way only where the wait is
[known to be in vain](window-waits-for-its-own-close.md). A broken upload's node tells the key's owner which window was not due at its first byte.

Each such step takes a refusal, a retry and a second for the next batch. So with windows of under 6.25 s, the heads of all windows in the next 6.25 s are let in together.

**Tests.** `ClientsPartTest.whatIsQueuedBehindAPushedBack…`, with shortages of 15 and 50 s, `whatIsQueuedBehindAnUploadThatBreaksOff…`, and `DelayedBatchesTest.aRecordQueuedBehindABurst…`.

**Cost.** In a shortage, the window before the refused batches waits up to the bound too. In simulation, three small nodes took 3,000 links a second through an outage of 20 s. The table has the time of the last verdict, where the last batch is sent at 95 s.

| Window, and wait before a retry | Pages of 0.6 MB: before; now | 1.2 MB | 2.4 MB |
|---|---|---|---|
| 2 s, 1 s | 133; 112 to 117 s | 105; 96 s | 106; 96 s |
| 2 s, 2 s | over 155; 151 s or more | 116; 123 to 133 s | 111 to 115; 109 to 117 s |
| 10 s, 1 s, with components | late links; 97 to 100 s | 97; 105 to 108 s | 97; 103 s |

**What was left,** until [a later fix](../ingest/behind-more-than-fits.md). If the input that is made during a window's grace does not fit the budget of memory, a link of that window behind it is still `late`. The sender shows the link only after the batches before it have their verdicts. Those cannot
be accepted before the close without passing the budget, whose purpose is that all accepted input can run, and no verdict exists for "no room". Waiting until the bound does not help, and makes the refused batches late too.
`OpenBugsTest.aRecordQueuedBehindMoreThanFits…` shows it.
