# An exported id with a no-break space at an end was read back as another account

**Found by.** The tester of files and everyday use (a model), as a lead.

**How it showed.** An export wrote such an id without quotes, and the reader of files trimmed it.

**Cause.** The writer quoted only ASCII spaces, while the reader also trims U+00A0 and U+FEFF.

**Fix.** Text that starts or ends with either is quoted.

**Test.** `LinkFileTest.anExportedIdKeepsANoBreakSpaceAtItsEnd`.

**Cost.** One string for each exported id that starts or ends outside ASCII.
