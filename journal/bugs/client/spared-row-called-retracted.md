# A row that a range spares was called `retracted`

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** Ten rows in a pending range were refused, and counted afterwards, since the same file had their links outside it. With `--late restamp` they would have counted twice.

**Cause.** Each batch was judged as its verdict came, by the latest published window. The sparing sighting was in an open window or a later batch. Reading the code showed one more case: a link that was seen in each of two pending ranges is spared by both.

**Fix.** `LastCheck` judges such rows once all have been sent. It waits for the closed windows, reads the open ones, and carries out the pending retractions on each link's sightings, in their order.

**What would not have done.** Looking only at the file's own rows misses other senders' sightings.

**Tests.** `IngestAfterRetractionIT.aRowThatAPendingRangeSpares…` and `twoPendingRanges…`.
