# The recount after an upgrade took one id in each pass

**Found by** a tester, which was a model, a quarter of an hour after [the mending](../../decisions/state/mending-what-0.7.0-spoiled.md) was written. No release had it.

**How it showed.** With caps of 2 and 10,000, and 100,000 rightly full ids, a retraction that needed a rebuild was still pending after 150 s. No rebuild runs during the recount.

**Cause.** Each id was charged the heap for as many neighbours as the largest cap allows.

**Fix.** A partition sends only an id's earliest neighbours, up to one more than its own cap, and the pass is charged for those. It takes up to 1,024 ids.

**Test.** `MendingTest.aLargeCapDoesNotSlowTheRecountOfIdsWithASmallOne`.

**Cost.** None.
