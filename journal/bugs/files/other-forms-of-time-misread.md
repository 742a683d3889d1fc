# More forms of a time were read wrongly with no stop

**Found by.** The tester of the fixes to files and HTTP (a model), through the reader's classes.

**How it showed.** With status 0:

- A spreadsheet's `45366`, the day `2024075` and the month `202403` became milliseconds under `src,dst,time`, and a card payment's `1015153045` a time in 2002.
- Seconds since midnight beside a date were dropped. With `--time-of-day`, the third of them that look like `HHMMSS` were read as that.
- A local `time` was read as UTC although `time_utc` stood beside it.
- `24.03.15` in the file of one day became 2015, and `valid_until` was taken for the time.

**Cause.** Each value was judged alone, and each alone is a fair count from 1970. The name `time` shut out every other column.

**Fix.** The column is judged as a whole. If ten or more values all have one such form, the command asks for `--time-unit`. A replay passes through these numbers, but does not
stay in them, and round hundreds are excused since tests of replays use them. Numbers that fill the day's seconds and no more count as a possible time of day, and
are never read as a clock. A time without a zone stops beside one that has it.

I first stopped for a dotted date only if it was later with the year first. A tester then showed `24.03.28`, which became 2028.

`DDMMhhmmss` is left alone: Unix times from 1701000000 on have that form for a minute at a time, which is just what made-up test data looks like. `0315153045` had stopped already.

**Test.** `TimeColumnTest.aFileOfNumbersThatAllCouldBeDatesNeedsItsUnit`, `secondsSinceMidnightAreNeitherDroppedNorReadAsAClock`, and four rows of
`aTimeThatMayHaveMorePartsStopsUntilAnOptionSettlesIt`.

**Cost.** A replay whose first rows all lie between 42 and 50 s needs `--time-unit ms`. A German file of one day with a short year, from the 20th to the 29th of a month, needs `--date-order`. Fewer than ten
rows of such numbers cannot be told from milliseconds.
