# A range in Unix seconds removed all history

**Found by** the tester of a fraud team's work.

**How it showed.** `--seen-from` in seconds, beside a date in `--seen-to`, removed all 20 links from before the bad hour. A `to` in microseconds removed all later ones.

**Cause.** The request was checked only for `0 <= from <= to`.

**Fix.** `SeenRange` refuses a number that is a date only in another unit, once the cluster's own times are dates. It asks all members for those, since a backfill may have sent its links and not yet moved the watermark.
Comparing a bound with the cluster's first link was the first idea, and was dropped: one stray link at time 0 would have switched the check off.

A cluster that has counted from 0 past 1980 cannot be told from one with such a stray link. There a `from` before 1980, with a `to` after it, must be 0 or be written as a date.

At first only known units were refused. The tester of the fixes got through with a year, with minutes and with a dropped digit, so any number that is no date and widens the range is now refused too.

**Test.** `RetractingTest.aBoundInAnotherUnitThanTheClustersDatesIsRefused`.
