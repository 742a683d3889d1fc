# Dates of digits were stored in 1970, 1976 or 2034

**Found by.** The tester of files and everyday use (a model).

**How it showed.** One `00000000` among dates such as `20240315` moved all rows to 1970. `202403150930` and `2024031509` were read as Unix times.

**Cause.** Every sampled value had to be a date, or else the column held numbers. Only dates of 8 and 14 digits were known.

**Fix.** The majority decides, without the zeros, and an odd value refuses its own row. Digits that are as good a date as a count stop the command until `--date-order` or `--time-unit` decides. Exports pad the milliseconds that would now be doubted.

Siblings: `--date-order` was ignored for dates with dots, first times that were all 0 fixed the unit as milliseconds, and the name `timestamps` was taken to state seconds. Oracle's, Java's and browsers' spellings are now read. `America/New_York` had failed because its `Am` was taken for AM.

**Test.** `TimeColumnTest`.

**Cost.** A short replay whose milliseconds all look like dates needs `--time-unit ms`, unless it is an export of this release.
