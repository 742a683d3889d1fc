# A postcode beside a date stopped the command

**Found by** the tester of the fixes to files and guards (a model).

**How it showed.** `src,dst,date` with `zip`, `sort_code`, `cents`, `weight` or `merchant_id` asked for `--time-of-day`, and a `region` of `US/East` for `--zone`. Release 0.3.0 read them rightly.

**Cause.** Numbers under 86,400 were taken for possible seconds of the day under nearly any name, and anything after `US/` for a zone.

**Fix.** Such names rule a clock out, and a region must be one that the JDK knows.

**Test.** `TimeColumnTest.numbersUnderATellingNameAreNoTimesOfDay`.

**Cost.** None. Under other names, such as `branch` above 100 to 139, the command still stops. Those values are also the clocks of one hour, and a stop is better than a dropped time.
