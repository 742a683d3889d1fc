# After a rebuild that 0.5.0 finished, the next one files too few hooks (open)

**Found by** reading. A test that leaves the register as 0.5.0 would shows it. It was not run on a mixed cluster.

**How it shows.** A small ring that lost no link has `earliest` false after the next rebuild. Labels stay exact.

**Cause.** 0.6.0 counts the filed hooks in `HOOKS_FILED` and clears that at the switch. If the partition moves to a node of 0.5.0 during the rebuild, the count outlives its forest.

**Not fixed, for lack of time.** Clearing it when a rebuild starts looked unsafe: one that starts again would file hooks twice, and no entry may be added again. The count should name its forest, which changes a stored format.

**Test.** `UpgradedRebuildTest.soDoesItIf…`, a known bug.
