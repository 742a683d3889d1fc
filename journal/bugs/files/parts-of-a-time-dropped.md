# Parts of a time were still dropped

**Found by.** The tester of the fixes to files and HTTP (a model).

**How it showed.** `ingest` exited with 0 and stored wrong times for ten kinds of file. A date beside `153045` or `15.30` was stored at midnight unless the column had a known name. `--time-of-day hour` dropped the minutes, and `--time` dropped PM, though the stops had named those options. A zone counted only in the next column or under a known name. `2403151530` was stored in 2046.

**Cause.** `TimeParts` knew a clock without colons only by its name, and any `--time` turned off the check for PM.

**Fix.** Beside whole days, a column is a possible time of day if all its values keep within a clock's limits, and either twelve different endings or a leading zero make chance unlikely. Years are left out, since 2000 to 2024 look like 20:00 to 20:24. Minutes, and PM beside a 12-hour clock, stop the command whatever the options. A region or an offset with a colon counts in any column, and so does an abbreviation in the time's name. Ten digits that start with a year from 21 to 39 need `--date-order` or `--time-unit`.

**Test.** In `TimeColumnTest`: `aTimeOfDayIsKnownByItsValuesUnderAnyName`, `anOptionDoesNotDropThePartsThatItCannotName`, and new rows of `aTimeThatMayHaveMorePartsStopsUntilAnOptionSettlesIt`.

The case `202401311334` after a zero had been taken out of that suite when its message changed. It is back as a test of its own. Another test passed two texts to `hasMessageContaining`, which takes the second for a format's argument and so never checked it.

**Cost.** More stops for `ingest` and `run`, each with its option. Minutes and PM in their own columns need the file to be converted. Seconds since midnight under an unknown name, and a column of milliseconds, are still not noticed.
