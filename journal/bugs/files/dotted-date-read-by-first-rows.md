# Dates such as `24.03.25` were still read with the day first

**Found by** the tester of untested fixes (a model).

**How it showed.** With status 0, a sorted file that began on `24.03.24` had its next days stored in 2025 and 2026. Monthly dates from `24.10.01` to `25.01.01` were stored in 2001.

**Cause.** [The earlier fix](other-forms-of-time-misread.md) excused a date that reads the same in both orders, and forgot that the first rows set the order for all others. And two first parts against one last part
counted as proof that the day came first, before anything asked whether the year might.

**Fix.** One test, `Dates.yearMayBeFirst`, now comes before every proof. The year may be first unless the first part changes more often than the month, and as often as the last part, and is not always from 20 to 29.

My first form asked that all last parts could be days. The tester of this fix (a model) showed that one `00.00.00` or `24.03.32` then proved the day first for a whole file, which had stopped before.
Most rows now decide.

**Test.** `TimeColumnTest.firstRowsThatMayStartWithTheirYearShowNoOrder`, whose cases all failed before their fixes. One line of another test had demanded the excuse, and now gives the option.

**Cost.** More files with short years need `--date-order`: those whose first rows are all from the 20th to the 29th, or have no more days than months.
