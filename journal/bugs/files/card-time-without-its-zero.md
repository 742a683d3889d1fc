Partly superseded by [misread-files](misread-files.md).

# A card payment's time that had lost its zero was read as a Unix time

**Found by** the tester of the fixes to the guards and files (a model).

**How it showed.** A column of `MMDDhhmmss` that had been through a spreadsheet, such as `615153045` for 15 June, was read as seconds in 1989, with status 0.

**Cause.** [The check of whole columns](other-forms-of-time-misread.md) knew the form only with ten digits.

**Fix.** The month may lack its zero. The tester's own example, `315153045`, turned out to stop already if all rows are of that day, since it lies before 1980. So my first test passed without the fix.

**Test.** `TimeColumnTest.aFileOfNumbersThatAllCouldBeDatesNeedsItsUnit` with `615153045`, which failed before.

**Cost.** Ten or more Unix times from before 2001 that all have this form need `--time-unit s`.

## Two forms for which no fix is possible

- **A count from another start,** such as Apple's seconds since 2001. `732209445` is a day of 2024 there, and a day of 1993 as a Unix time. Unix times from 1980 to 2100 are promised to be read with no
  option, and the real graphs have such times, so the same bytes cannot stop the command.
- **A spreadsheet's whole days under `src,dst,time,kind`.** An export of a replay's 45th second has the same bytes, and is promised to be read back. Under any other header they stop the command.

Numbers beside a date that all fit a clock stop the command even under a name such as `branch`. That stays: the stop names `--time-of-day none`, and each name that is excused is one more guess.
