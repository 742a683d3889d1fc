# After a rebuild that 0.5.0 finished, the next one filed too few hooks

**Found by** reading. A test that leaves the register as 0.5.0 would showed it. It was not run on a mixed cluster.

**How it showed.** A small ring that lost no link had `earliest` false after the next rebuild. Labels stayed exact.

**Cause.** 0.6.0 counted the filed hooks in `HOOKS_FILED` and cleared that at the switch. If the partition moved to a node of 0.5.0 during the rebuild, the count outlived its forest.

**Fix.** A further register, which 0.5.0 ignores, has the era that all counted hooks are before. Filing starts at the count, or at the first hook from that era on if that is earlier.
In the same forest it never is. In a later one, all hooks before it were joined anew and need no filing. No switch clears the count now, so every second rebuild runs what an upgrade needs.

**What was rejected.** Clearing the count when a rebuild starts: one that starts again would file hooks twice, and no entry may be added again. Noting `LIVE` beside the count: two switches under 0.5.0 give the same value.

**Test.** `UpgradedRebuildTest.soDoesItIf…`.
