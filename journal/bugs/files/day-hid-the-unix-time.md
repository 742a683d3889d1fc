# A column of days hid the exact times

**Found by** the tester of tables (a model).

**How it showed.** In a folder `dt=2024-03-01`, Unix times under `paid_at` were ignored. Every link went to midnight, so a training row of 03:10 saw the rest of its day.

**Cause.** A column of Unix times counted as a rival to the day only under a name from a list, since card numbers and references have the same size.

**Fix.** Whatever its name, a column is a rival if its numbers fall on their rows' days, give or take a day for the zone. The command then asks for `--time`. Taking the column unasked was rejected, since `settled_at` falls on the day too.

**Tests.** `FolderTest.aDayDoesNotHideUnixTimes…`, which failed before, and `aNumberThatIsNoTimeOfTheDay…` for the other side.
