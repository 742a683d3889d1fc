# Many short outages made a long one count against the bound

**Found by** reading the closer for waits that chain (a model).

**How it showed.** Only in a unit test. After an outage of ten minutes, 64 short ones made the waiting windows ten minutes older, so that the bound would have closed them at once.

**Cause.** The record of delays keeps 64 outages, and dropped the oldest.

**Fix.** It drops the shortest.

**Test.** `DelaysTest.manyShortOutages…`. **Cost.** None. Past 64 outages in one window's wait, the shortest still count as time in which ingest was up.
