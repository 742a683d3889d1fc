# Two stray quotes swallowed the rows between them

**Found by.** The tester of files and everyday use (a model).

**How it showed.** In a tab-separated file that a database wrote without quoting, 29 of 40 links were in no count, with exit status 0.

**Cause.** Quotes were always read as in RFC 4180, and nothing looked inside a value with line ends.

**Fix.** `HiddenRows` splits each further line of such a row without quotes. If one has the table's length, and digits where the columns that are read have them, the command stops. `--no-quotes` and `--quotes` settle it.

**Test.** `TwoReadingsTest`, which also reads an address of several lines with commas.

**Cost.** A quoted memo that holds a whole row needs `--quotes`.
