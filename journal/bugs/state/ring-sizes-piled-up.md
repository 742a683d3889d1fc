# The table of ring sizes grew with time

**Found by** a review of the design, and shown by the tester of leads (both models).

**How it showed.** Each window in which a ring grew took 25 bytes for good. Over 200,000 windows a ranking went from 2.4 to 6.1 ms, and every pass read the same table.

**Cause.** The table had a row for each size that a ring had ever had.

**Fix.** After every 64 new sizes, the rows without a root are removed. New sizes reuse them once no kept window has them, so the table follows `--keep`.
Removing each row at once was rejected: a size that comes and goes would leave a copy of its key in the index each time.

**Test.** `RingSizesTest`.

**Cost.** Two helper tables for each partition, which start empty. A table that an earlier release has grown stops growing, but does not shrink.
