# A link that was queued behind a batch for the next window was late

**Found by** the tester of recorded runs under faults (a model), as a lead that a simulation then showed.

**How it showed.** In the grace of a window, a sender's batch for the next one took a second, because two workers had lost each other. The window closed on time, and the link behind that batch was `late`.

**Cause.** A delayed batch held its own window and later ones. But in the grace most batches are for the next window, and what is queued behind them need not be.

**Fix.** A call, and a batch that comes old, hold every window that was not yet due when the batch was made. A call of 0.2 s to a second is not reported as slow, and had the same
gap for its own window. It now stays in its node's reports for as long again as it took.

**What failed.** With that rule on a full cluster, four runs of `DelayedBatchesTest` no longer drained their queues in time. A full cluster gets room only by closing, and the rule keeps a grace's worth
of further windows open. So a node that has pushed back in the last 6.25 s goes by a batch's own window, as before. A batch that was kept out until an earlier window closes now holds
that window for a second after it gets in.

A batch that gets a 429 had the same gap. We first let every such batch hold the first open window and rank with it for room. Six runs of `DelayedBatchesTest` then stood still: the batch had no room until
the window closed, and the window waited for the batch. So the refusals hold a window only for 6.25 s past its due time, and a retry. A longer push-back stayed open, until
[a later fix](late-behind-long-push-back.md) replaced both of these limits.

**Tests.** `ClientsPartTest.whatIsQueuedBehindASlowCallForTheNextWindowIsWaitedFor`, with cuts of 0.6, 1.1 and 3 s, `whatIsQueuedBehindAPushedBack…` and `whatIsQueuedBehindABatchForTheNextWindowMayMeetAnAbsentNode`.

**Cost.** With no fault, a window also waits for the calls for the next one that are under way as it falls due. A fault in the grace that delays fresh batches now costs what it did with stragglers. Under push-back, windows close up to 8.5 s later.

Five nodes had windows of 10 s, and five fresh links a second went to a healthy one. A worker failed a second before a window was due. Each figure is the lag in seconds, from one run on a busy machine. No link was late.

| Fault | 0.3.0: that window, and the next | 0.4.0 |
|---|---|---|
| none | 0.05, 0.06 | 0.07, 0.07 |
| kill | 2.3, 0.05 | 2.3, 2.3 |
| pause | 6.3, 0.05 | 11.3, 6.3 |
| cut | 6.3, 0.03 | 6.3, 6.3 |
