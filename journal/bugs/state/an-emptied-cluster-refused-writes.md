# A cluster without any account refused every write

**Found by** the testers of caps and of limits (models).

**How it showed.** After filling up and expiring, a node needed 93% to 120% of its budget of memory, or 107% of its disk, with no account left.

**Causes.** There were five.

- Freed rows were offered to removals as room, which then grew other tables into memory that was not there.
- The forecast for the next window counted freed rows as taken, and the status did not show that figure.
- Every log that had once passed 4 KiB kept a page of 64 KiB for good, and another if it had been read from the disk.
- Each partition tolerated 32,768 extra nodes, or 1.3 MB, however tight the memory. After the first rebuild it never counted as tight.
- The disk's reserve counted free slots like accounts.

**Fix.** Each is reversed. See [the design](../../decisions/state/room-that-comes-back.md).

**Tests.** `PageLogTest.aLogWhoseBytesAreAllDropped…`, and the tests of freed rows in `ForecastTest` and `ReserveTest`.

**Cost.** If the length of ids changes, the accounts may overflow into scratch files, where writes used to be refused early.
