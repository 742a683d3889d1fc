# Retractions and denials from after the backup had no step in the manual

**Found by** a reader of the manual, which was a model.

**How it showed.** The steps of a restore left them out. Made again by hand, a retraction got an `until` after all replayed links that it matched, or before all of them, and a denial also hit earlier links.

**Cause.** Neither call could be given the time that it had in the first cluster.

**Fix.** During a replay they take `until` and `from`. A retraction is refused unless it can get exactly that `until`, since it cannot be undone. The manual has the step.

**Test.** `SameRingsAfterRestoreIT` follows the manual with the commands, and compares every window of seeded traffic with caps, expiry, forgetting, late links, retractions and denials.

**Cost.** Two options. The operator must have kept the times.
