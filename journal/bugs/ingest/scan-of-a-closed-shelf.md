# A retraction ended a node that was handing over a partition

**Found by** `windlass check local mixed --retract`, on an overloaded machine.

**How it showed.** A node stopped with a `NullPointerException` in `FileScratch`, 0.2 s after a new plan had taken partitions from it.

**Cause.** To choose its `until`, a retraction scans the input that waits. That scan gives up its turn while the job looks at each megabyte. The partition was closed meanwhile, and its shelf with it.
The shelf's places still counted as there, so the scan read from scratch space that had been freed.

**Fix.** Closing an `InputShelf` frees its places. The scan then reads the journal, as it does for any rows that have left the shelf.

**Test.** `InputShelfTest`. It covers the shelf. The race itself has not been brought about again.
