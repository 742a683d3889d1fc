# The log understated a failure's lag

**Found by** the simulation, in eight of ten fresh rounds of `FailureHistoryTest`.

**How it showed.** The line that ends a failure gave a worst lag of 2.3 s, and the status later gave 6.3 s.

**Cause.** Windows go on waiting for the clients of a node that has just started, so the worst lag can come after the failure's end.

**What failed.** I first kept the failure open until those windows were published. A node that was back then showed as failed for up to 10 s more, and six other tests said so.

**Fix.** A further line gives the new cost.

**Test.** `FailureHistoryTest.aFailureIsNamed…` now compares the status with the last line that gives a cost. No line at the end could know the future.
