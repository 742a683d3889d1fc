# A column of 1 and -1 was read the wrong way round

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** With `--op diff`, a feed of 30,000 rows with 1 and then 5 with -1 had its insertions refused and its deletions added.

**Cause.** The sample had only ones, which were taken for flags, and a flag lets -1 pass.

**Fix.** Every row now gets the check that the sample got: a number other than 0 and 1 stops the command, and the message names a column name that works. Stopping at every sample of only ones was rejected, since a column of flags may have only ones and blanks.

**Test.** `MisreadFilesTest.aSignAfterTheSampleStopsAFileWhoseOnesWereTakenForFlags`.
