# A cluster that was behind the wall clock showed an expiry some windows later

**Found by** the author of [the fix for gaps](../closing/expiries-skipped-in-gaps.md) (a model), whose test had to leave this case out.

**How it showed.** The same history, closed by `go-live` and not one window at a time, had its expiries in later windows.

**Cause.** Windows that are behind share a batch, which has no time to spare. So the repair only rode along on later windows' supersteps.

**Fix.** The job names the window after an expiry as due too. On the wall clock a due window runs alone, and if it is late it has the half of a window that its first pass has on time.
The job cannot simply hold the window by itself, since partitions of 0.5.0 in the same loop would not. They do follow the coordinator's spare time.

**What failed.** That time was first counted in supersteps of the last pass's cost. A pass of one superstep made them look dear, and two expiries of the test came late once other changes had shifted its timing.

**Cost.** Catching up takes two more batches for each expiry, and up to a window's length. On three busy nodes, 100 small windows with 32 expiries took 16 s in place of 8, and 31 showed on time in place of one. That was one run each. With a period of one window, that could keep a nearly full cluster behind for good.
So it ends after sixteen due windows that have gained nothing on the clock (`CatchingUp`), and expiries then show later again.

**Tests.** `GapsTest.expiriesAreThoseOf…`, which now compares the windows after `go-live` too, and `CatchingUpTest`.
