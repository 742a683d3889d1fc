# Links were late behind batches of which nothing was logged

**Found by** the tester of recorded runs, and by the tester of the fixes to closing as `late-behind-rejected-batch` (both models).

**How it showed.** After an outage of 30 s, a queue had 200 requests that named a denied account. All due windows closed while those were answered, and the 37 links behind them were `late`. So was a link behind one denied batch whose
upload had broken off.

**Cause.** A queue was noticed only by the records that a key's owner logged. The same gap was there for invalid and late links, for repeated keys, and for such a batch that got a 429.

**Fix.** The node that takes the call notes the age of all that it read, whatever the verdict. A node that is out of contact notes nothing, since the requests that it finds after a pause are stale. The owner holds the windows behind a refused batch
even if it has no record, and lets it in whenever the cluster is full only of waiting input, so that this wait can end.

A batch that is mostly late, or has no valid link, [counts for nothing](late-links-take-windows-to-the-bound.md), so the bug stays open for a run of those.

**Tests.** `ClientsPartTest.aQueueIsWaitedForWhileNothingOfItsBatchesIsLogged`, and the two named `…OfWhichNothingIsLoggedIsWaitedFor`.

**Cost.** After a failure, senders of repeated or denied links can delay windows as stragglers do.
