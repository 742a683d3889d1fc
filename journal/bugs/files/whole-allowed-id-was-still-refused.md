# `--allow-id card:0` did nothing

**Found by** a tester (a model) of [the fix for allowed ids](allow-id-meant-more-without-a-cluster.md).

**How it showed.** With the prefix `card:`, a file stopped at many zeros, at `-1` or at `[1, 2]`, although the whole id was allowed. No data was wrong.

**Cause.** The checks for such numbers, for lists and for footers still compared the option with the bare cell.

**Fix.** Each is given its column's prefix, and takes both spellings.

**Test.** `AllowedIdsTest`, which failed before.

**Cost.** None.
