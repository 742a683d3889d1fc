# A search for roots climbed into a ring that a repair had ended

**Found by** `MixedRunTest` with caps, on 2 of 500 seeds.

**How it showed.** One loop never ended, and one failed the job. Both were comparing the two forests of a rebuild.

**Cause.** The comparison's `RootSearch` can be suspended between two steps of a climb. Meanwhile a repair may dissolve that ring. Its nodes are then dead, and what they hold is no parent, but the search followed it.
Nothing in that needs caps, so 0.6.0 probably has the fault too. That was not tried.

**Fix.** A dead node answers like an account that is gone.

**Test.** Seeds 143 and 480 of `MixedRunTest`'s runs with caps, which it always runs.
