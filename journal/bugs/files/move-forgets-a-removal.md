# A move lost the removal of a tag that had never been given

**Found by** a model, during the earlier fixes for moves.

**How it showed.** `proxy:1` was cleared of the tag `risky` in a cluster that had no such tag. The new cluster gave `risky` to all ids with the prefix `proxy:`, and `proxy:1` had it.

**Cause.** A removal is stored as a bit, and a tag gets its bit only when it is first added.

**Fix.** Partition 0 keeps such removals on disk, by the tag's name (`UnusedRemovals`). An export lists those that no later change has replaced.
Giving the tag a bit at its first removal would have been three lines. But a cluster has 64 names for good, so each mistyped removal would have used one up, and shown it in `GET /v1/tags`.

**Tests.** `MoveIT.soDoesTheRemovalOfATagThatWasNeverGiven`, which was an expected failure, and `TagOrderTest`.

**Cost.** The id and the name on disk, once for each such account and tag. Removals that 0.7.0 ignored are gone.
