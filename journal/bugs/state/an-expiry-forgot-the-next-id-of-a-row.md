# An expiry forgot the next id of a row

**Found by** a tester, which was a model, in 0.7.0.

**How it showed.** 2,000 new accounts vanished in the window of an expiry that had matched none of their links.

**Cause.** An expiry's scan sees the links that later retractions have removed, and marks their accounts by slot. Those retractions had overtaken it, and the sweep had given the slots to new ids. It kept a slot only if the mark was already there.

**Fix.** When a retraction by name removes an account's link while a forgetting expiry is unscanned, the expiry's fence is stored for that group of 64 slots. The sweep keeps them until that scan has ended.

**Other ways.** Freeing no slot during such a scan starves the sweep where scans follow each other without a gap. Ignoring marks from before a slot was freed makes the answer depend on the sweep, if the old id has come back in another slot.

**Test.** `MeetingsTest.rowsAreFreedWhileAnExpiryScans`.

**Cost.** A row of about 30 bytes for each such group, which is at most half a byte for each account. Some slots are freed one scan later.
