# A line of progress split a run of refused lines

**Found by** CI, on busy cores.

**How it showed.** `LinkFileTest.anExportWithItsNullsFirstIsReadToItsEnd` got two ranges in place of one, when the reading took over two seconds.

**Cause.** Every line that `Tally` printed ended the current range, also the timed ones.

**Fix.** Progress leaves the range open.

**Tests.** That test, which no longer depends on the time.
