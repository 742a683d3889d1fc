# One burst of links left all retractions pending

**Found by** the tester of the core's answers (a model).

**How it showed.** One pair was retracted while a sender was being pushed back, at 72% of the budget. The repair was given up for a rebuild that did not fit, and no retraction was applied again.

**Cause.** There is no spare room during push-back, or just after a change of coordinator. A repair gave up at once, and only the end of a rebuild allowed another.

**Fix.** Up to 512 moves in a partition need no spare room. A larger repair stays in its recheck until there is room. Meanwhile it holds no window, uses up none of its supersteps, and shows in `blocked_by`.
A rebuild that waits for room before it has begun is called off, unless a repair of this release has been given up for it. That frees a cluster that 0.5.0 left stuck. It also keeps a rebuild that only tidies from holding up `seen` and expiry.

**What failed.** A new stage for waiting would not do, since partitions of 0.5.0 share the loop during an upgrade and would choose another. Keeping a stage going is something that they follow. Calling off is not, so the partitions first count themselves, in an aggregate that 0.5.0 declares and never adds to.

**Test.** `RepairProgressTest`: `aSmallCut…`, `aLargerCut…` and `aRebuildThatOnlyTidies…`.
