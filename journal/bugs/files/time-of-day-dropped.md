# The time of day, PM or the offset was dropped

**Found by.** The tester of files and everyday use (a model).

**How it showed.** A date at midnight beside a time of day was stored at midnight, and between spaces `03:30 PM` was stored as 03:30 with the kind `PM`.

**Cause.** The date's cell was used as soon as it could be read alone. The column of the time of day was known only after the date or under a bare name. Between spaces only the clock was joined to its date.

**Fix.** `TimeParts` looks through all other columns for more of the time: a time of day, a fuller time, AM and PM, or a zone. It joins what clearly belongs to the date and stops for the rest. `--time-of-day` is the way out. Between spaces PM and an offset are joined, but not `-1000`, which may be an amount and stops the command.

A sibling: under the header `date time src dst` the joined date shifted every later column by one.

**Test.** `TimeColumnTest.allOfATimeIsUsed` and `aTimeThatMayHaveMorePartsStopsUntilAnOptionSettlesIt`.

**Cost.** `ingest` and `run` stop for `date,updated_at` until `--time` chooses. A row whose time of day is empty is refused. `components` needs no times, and does not stop.
