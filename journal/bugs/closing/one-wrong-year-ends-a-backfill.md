# One row with a wrong year closed a year of windows

**Found by** the tester of a fraud team's work (a model).

**How it showed.** One row of 2024 among 1,000 of January 2023 ended with 0, and all of February was late. Two rows from a clock nine hours fast made 539 of 1,440 late.

**Cause.** `Horizon` looked for strays only past the present.

**Fix.** A few rows after a leap close nothing. With `--keep-open` they wait in their windows, which loses nothing if the guess is wrong. Without it they are refused, so there the leap must be blatant.

**What did not do.** Comparing the gap with the file's span misses nine hours after a day. It is compared with the longest earlier gap.

**Tests.** `IngestTotalsIT.rowsFromAFastClockWaitAndCloseNothing` and `aRowWithAWrongYearIsRefusedIfNoneMayWait`.
