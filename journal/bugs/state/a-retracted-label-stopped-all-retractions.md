# Retracting a ring's label stopped all retractions

**Found by** the second tester of the core's answers (a model).

**How it showed.** The smallest id of a star of 1,000 lost its link, among 2.2 million accounts. The repair was given up for a rebuild that did not fit.

**Cause.** The next label was looked for only among the next 2,048 ids of each partition, and for at most 16 rings.

**Fix.** Where that fails, `LabelScan` goes through all accounts in batches, for any number of rings at once. The repair then took 1.5 s.

**What failed.** Listing the ring's members would cost only its size. But it needs new messages, which a loop that is shared with 0.5.0 cannot have.

**Test.** `RepairProgressTest.ringsWithScatteredIds…`.

**Cost.** A window waits for the scan.
