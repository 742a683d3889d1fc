# Zones and parts of a time were dropped in other spellings

**Found by** the tester of the fixes to files and guards (a model), with 131 made-up files whose true links were known.

**How it showed.** `ingest` exited with 0 and stored wrong times:

- Under `Date(UTC+8)`, `Time (SGT)` or `local_time`, and beside a column of `UTC-04:00` or `Eastern Standard Time`, times were read as UTC.
- PM was dropped beside an hour, `3.30` or `0330`, or if one row had a 24-hour clock. So were `p.m.`, `minutes` and `second`.
- A column of `0 days 15:30:00`, `15:30:45,000` or `153045.0` was not seen, and one `240000` or a footer hid a whole column of `HHMMSS`. The links went to midnight.
- With `--time-of-day`, the decimal hours `15.50` became 15:50, and most minutes since midnight were read as a clock. The first came in with the reading of `15.30`.

**Cause.** Each check knew only the spellings that had been reported. Two asked that all values fit, so one odd row turned them off. The check for PM looked at the text before it was respelled.

**Fix.** The signs of a zone are in one class, and regions come from the JDK's list. The check for PM goes by most rows, and takes every form of a clock that is read. One value in twenty may be odd.
A named time of day stops the command if over a tenth of its minutes pass 59, or if all are `.00` and `.50`.

**Test.** In `TimeColumnTest`: `aZoneInTheTimesNameIsNotDropped`, `aZoneInALaterColumnIsNotDropped`, `aTimeOfDayInAnotherSpellingIsNotDropped`, `oneOddValueDoesNotHideTheOtherRowsTimesOfDay`,
`decimalHoursAndMinutesOfTheDayAreNotReadAsAClock`, and new rows of `anOptionDoesNotDropThePartsThatItCannotName`.

**Cost.** More stops for `ingest` and `run`, each with its way out. These are still lists of spellings. Not noticed: counts from another epoch, `24.03.28` with its year first in
the file of one day, and a spreadsheet's days under an export's header. Those are the same bytes as a file that is read rightly.
