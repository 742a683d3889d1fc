# The new rows of a grown file were accepted but not published

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** A file had 1,000 late rows, and 5 in the first open window. `ingest` accepted those and left their window open.

**Cause.** They came after a leap, so `Horizon` counted on the cluster to refuse them as `future`.

**Fix.** Without `--keep-open`, rows within `--future-windows` of the first open window are no strays. Strays that an earlier run with `--keep-open` left waiting are still called accepted and not published: closing up to them could close a year for good.

**Test.** `IngestTotalsIT.aNewRowLongAfterTheLateOnesIsPublished`.
