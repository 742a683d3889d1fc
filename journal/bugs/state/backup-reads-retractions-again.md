# A backup's time grew with the square of its pending retractions

**Found by** a reader of the backup's code (a model).

**Cause.** A page's position counts the rows before it, so each page read them all again.

**Fix.** A node remembers where in the journal it last read, and goes on from there. Positions mean what they did, so any node can still serve any page.

**Test.** `PendingBackupTest`.
