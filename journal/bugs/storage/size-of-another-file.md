# A ledger's file was scanned with the size of another

**Found by** CI on busy cores, where `ReadErrorTest.aSingleNodeTakesNoReadErrorForALoss` failed twice. The second time it kept a whole set of changes from landing.

**How it showed.** After the read error had passed, the store said that it had lost an entry: the ledger's first, and the next time entry 10.

**The first guess was half right.** The test put a directory in the file's place, and undid that in two steps, between which there was no file. I made that one rename, did not reproduce the failure, and called it mended.

**Cause.** `FileWindow` asked for the size by name, and then opened that name. With the rename in between, it scanned the real file with the directory's size of 4,096 bytes. That met no error, so every later entry was denied.
The test's entry 9 is its first large one, which is why entry 10 was the first to go. An operator who puts a file back under a running node could meet the same.

**Fix.** The size comes from the opened file.

**Test.** `FileWindowTest` renames two files over each other while it opens them. It failed within a second before.
