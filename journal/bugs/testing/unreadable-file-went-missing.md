# A test's unreadable file was missing for a moment

**Found by** CI on busy cores, where `ReadErrorTest.aSingleNodeTakesNoReadErrorForALoss` failed once.

**How it showed.** After the read error had passed, the store said that it had lost the ledger's first entry.

**Cause** (read, and not reproduced). The test put a directory in the file's place, and undid that in two steps. The store's repair runs all the while, and between them found no file, which is a loss.

**Fix.** The stand-in is a link to a directory, and one rename puts the file back. The test is otherwise unchanged.
