# An old sign of life renewed a dead writer

**Found by** the tester of the closing fixes (a model), on real nodes. It came with [an earlier fix](writer-lapses-just-after-its-batch.md), and was never released.

**How it showed.** A writer with a time-out of 30 s called a node that was cut off, then another, and died. The cut healed 22 s later. The writer held windows for 53.4 s, and for 31.3 s before that fix.

**Cause.** The node repeated the sign of life until it got through, and the coordinator counted it from its arrival.

**Fix.** A repeated sign carries its age, and counts only if no later call is known. `LapseClock` turns the age into its own time.

| Weighed | Against it |
|---|---|
| Drop the signs of a failed relay again. | A live writer lapses, and its links are late. |
| Subtract the age from the clock as it is. | That clock stands still while ingest is down, so an outage would count against the writer. It now remembers its last 64 stops. |

**Tests.** `WriterTest.aSignOfLifeThatACutHasHeldUp…` and `LapseClockTest`. On real nodes the writer then lapsed after 30.3 and 30.8 s.

**Cost.** The relay has one more field, `old_signs`. A coordinator of 0.5.0 passes over it, and counts the sign from its arrival.

**What is left.** Each error is in the writer's favour. The age is taken when a relay begins, and that is tried for 6 s. A new coordinator counts an older sign from its own start.
