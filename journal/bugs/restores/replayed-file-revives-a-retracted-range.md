# A replayed file was restamped past the retraction that had removed it

**Found by** the tester of the fixes for restores, which was a model.

**How it showed.** A range of time was retracted again with `until`, and the first cluster's `ingest --late restamp` was run again. It exited with 0, and the removed links were back for good.

**Cause.** `ingest` takes a file that is sent after the retraction of its range for a correction. A replay makes its retractions before the files that they had removed.

**Fix.** In a replay, a retraction that is still pending counts as made during the command (`RetractedRows`), so its rows are reported as `retracted`.

**Test.** `SameRingsAfterRestoreIT.aReplayedFileIsNotRestampedPastTheRangeThatRemovedIt`.

**Cost.** Until a restored cluster goes live, a corrected file counts only once the retraction has taken effect. Before that, its rows are reported as `retracted`.
