# An input checkpoint was put off after a burst had ended

**How it showed.** A single node was killed 7 s after a burst of 10 MB, and one bit of its first window's links was flipped. It then never became ready. Release 0.4.0 did not read those links at a start.

**Cause.** To spare a bulk load most of its checkpoints, one was due only after a whole segment if the last was under 30 s old. That asked when the last checkpoint was, and not whether input still came.

**Fix.** It is put off only until the partition has been quiet for 3 s. A load whose windows are further apart than that gets 0.4.0's number of checkpoints again, at one write to the voters each.

**Test.** `InputCheckpointTest`.
