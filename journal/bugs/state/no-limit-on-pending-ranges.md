# Nothing limited the pending retractions with `seen`

**Found by** the author of [an earlier fix](seen-rules-with-their-reasons.md) (a model), by reading. No cluster was run out of heap this way.

**Cause.** A scan holds all its rules in every partition, and tests each link against each. One window's rules share a fence, so the scan cannot take fewer.

**Fix.** A new one gets a 429 while 20,000 are pending (`PendingRanges`). Repeats, and retractions by name, are still taken. A node counts again after taking 400, so each node may pass the limit by that many.

**Test.** `RetractingTest.thosePendingWithSeen…`.
