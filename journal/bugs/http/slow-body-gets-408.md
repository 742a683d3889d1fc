# A body that kept coming was ended after 60 s, with a status that clients do not retry

**Found by** the tester of the fixes to closing (a model), by reading.

**How it showed.** A body at 12 KB/s got a 408 after a minute. The docs' clients take that for a final refusal, and a retry would have met the same limit.

**Cause.** The limit on the total time was older than the least rate, and had been left beside it.

**Fix.** It is gone. Only falling behind the least rate ends a body, with a 503.

**Test.** `UploadsTest.aBodyMayTakeOverAMinuteIfItKeepsComing`.

**Cost.** One request can keep its place and its memory for 68 minutes, and hold windows up to the bound meanwhile. A row of shorter ones could do that before.
