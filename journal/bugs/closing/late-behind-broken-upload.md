# A link was late behind a batch whose upload had broken off

**Found by** the tester of the fixes to closing and elections (a model). It is a gap between two earlier fixes, for [broken uploads](late-after-broken-upload.md) and for
[queues behind the next window](late-behind-next-window.md).

**How it showed.** Just before window W was due, a sender had fresh links in its queue, which were for the next window, and behind them a link for W. The first upload was reset after 20 ms, and retried 0.7 s later.
W closed as soon as the retry was answered, and the queued link was `late` in four windows of four.

**Cause.** No report had listed so short a call, and its links were too new to look like a queue. That left the key's owner, which gives the sender of a refused batch a second for its next one.
It kept open only the batch's own window, although it had noted which window was not due at the break.

**Fix.** That second now covers the earlier of the two windows. The same goes for any batch that was refused before it was read.

**Test.** `ClientsPartTest.whatIsQueuedBehindABrokenUpload…`, of which the case with 300 ms failed before.

**Cost.** A window that falls due between such a refusal and its retry closes a second later.
