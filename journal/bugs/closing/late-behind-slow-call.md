# One slow but successful call let the queue behind it become late

**Found by** the testers of recorded runs and of the operator's tools (models), each once and without a script.

**How it showed.** A batch took 2.6 s or 3.2 s and was accepted. Its windows closed at that moment, and the 339 or 7 batches behind it were `late`.

**Cause.** While the call was pending it held the windows, and its node reported its end at once. That a queue might follow was for the batch's owner to report, a round later.
And a slow call counts towards the setback only from its second second, so even that report allowed the queue too little.

**Fix.** The node that had the call reports the queue, in the very report that drops the call. That alone changed nothing in the test: the coordinator took the end of a call from any report, but queues only from those that it had asked for. It now takes both from the same one.
While any call is slow, a queue may have lost the whole time-out.

**Test.** `ClientsPartTest.whatIsQueuedBehindASlowCallIsWaitedFor` cuts the workers from each other for just over a second. It failed in 8 of 8 runs before.

**Cost.** A call of over a second that ends around the due time now holds its window for up to 5 s, in case more follows.
