# `go-live` gave up on a wait that it promises to make

**Found by** the tester of the fixes to closing.

**How it showed.** `ingest` of a file that reached the present closed the present minute. `go-live` then failed after 20 s, twice in a row, although the docs say that it waits if the
watermark is less than a minute ahead. A script that went on regardless left the cluster on the manual clock.

**Cause.** The cluster refuses with a 503 for up to a minute, and counts on the client's retries. The command had the 15 s of patience that most commands have.

**Fix.** It has 90 s, once the cluster has answered a call for its status.

**Test.** `FarTimesIT.goLiveWaitsForAWatermarkThatIsLessThanAMinuteAhead`. **Cost.** None.
