# reordered-fields-misread

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`.

**How it showed.** A job's jar was replaced, as the docs say to mend a job, by one with `Total(cents, count)` for `Total(count, cents)`. The node started without a word.
A published window then read `count 500, cents 1`, and an acknowledged payment was booked to its payee.

**Cause.** Rows are stored by position, and the guard against another job compared only the columns' types.

**Fix.** The metadata holds each column's name and position (`ColumnPlaces`). A node adds its job's as it starts, and stops if a known name is in another place. A backup
carries them too, in format 4, and a restore checks them.

**Choices.**

- The names are not in the tables' names, where the types are, since every existing cluster would then refuse its own job. Nor are they in the plan's shape, which a
  coordinator of 0.3.0 would write back without them.
- A new name in an old place is allowed. It misreads nothing, and 0.3.0 allowed it. Old names are remembered, so a swap cannot slip through in two steps.
- Each name is recorded with its part's types. Otherwise a start with quite another job, which is refused a moment later, could leave names that keep the right job out.
- A constant that is removed from an enum is not refused. Reading it fails with the cause, and the earlier jar mends that.

**What cannot be seen.** A cluster or a backup from 0.3.0 has no names, so the first jar that 0.4.0 starts with is believed.

**Test.** `FaultyJobIT.aJobMayRenameAColumnButNotMoveOneInItsClusterOrItsBackup`.
