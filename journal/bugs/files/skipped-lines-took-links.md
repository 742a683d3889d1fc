# `--skip-lines` took the first links of files without a title

**Found by** the tester who reviewed the fixes to files.

**How it showed.** Of two files without headers, one had a title. With the option that it needed, the other lost its first link, and the exit status was 0.

**Cause.** The guard looked only for a header that some files have and others lack.

**Fix.** `SkippedLines` stops the command if a file's last skipped line has the shape of its rows, unless all files have that very line. A title of two words cannot be told from a link between words, so that stops too.

**What did not do.** The first rule wanted the table's length, and so missed a first row without a kind.

**Tests.** `SkippedLinesTest`.

**The shapes were a guess too.** `ann,bob` above ids with digits passed for a title and was lost, while `Report,2024-01-02` above words with times was refused. The file's own reader now gets the line, and the command stops exactly if that makes a link of it.
So a title of two values above rows of two now always stops, since it is a valid link. The message names a way round.

The tester of a user's work then lost a row that was skipped above a comment, since only the last skipped line was judged. Now the last 2,000 are.
