# A file that was named twice was read twice

**Found by.** The tester of the fixes to files and HTTP (a model).

**How it showed.** `ingest today.csv *.csv` sent today's links twice, so they counted twice in `links`.

**Cause.** Nothing compared the files of one command.

**Fix.** The command stops if two names lead to one file. Reading it once would be a guess too, and would change the keys of an `ingest` that 0.3.0 had begun.

**Test.** `SeveralFilesTest.aFileThatIsNamedTwiceWouldCountTwice`.

**Cost.** None. Two copies of a file are still two files.
