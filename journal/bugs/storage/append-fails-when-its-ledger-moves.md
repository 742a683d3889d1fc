# An append failed because its ledger moved

**Found by** CI, in which `SlowBookieTest` failed once. On busy cores it failed two runs of three.

**How it showed.** While a writer left a slow bookie, its appends failed with "Attempt to write to a closed ledger". Nothing was lost, but a journal in that state has to be opened again.

**Cause.** BookKeeper's client picks an entry's nodes and queues it in two steps, and a move that ends between them leaves the entry on the old nodes. `LedgerWriter.send` guarded against that by comparing the
ledger's record before and after, and closed the ledger if it differed. That span includes the entry's checksum, so a busy writer met it often.

**Fix.** Entries are handed to the client on the thread that ends moves, so the two cannot interleave, and the comparison is gone. By the source of 4.18.2, the new record may still be set from another thread,
but nothing is confirmed until that thread has sent all queued entries to the new nodes.

**Cost.** The checksum is now computed on the client's I/O thread.

**A wrong first test.** It moved one ledger eight times among four bookies, and failed for another reason: a bookie that was just left is barred for a while.

**Test.** `SlowBookieTest.noAppendFailsBecauseItsLedgerMoves` failed three runs of three before.
