# Verdicts of slowness flipped, and each new plan threw a search away

**Found by** a tester, which was a model, on 55 workers with 2.2 billion accounts.

**How it showed.** In 23 minutes without a fault there were 18 new plans, and a repair started again nine times. In an hour `Paces` gave 63 verdicts on 33 workers, and took 30 back.

**Causes.**

1. Two periods of 30 s at 1.5 times the usual time for a row made a verdict. If equal machines' times swing by 30% from period to period, 55 of them get 44 verdicts an hour by chance. That swing is assumed, since the run's own figures were not kept.
2. A handover waited only for a repair that was over three windows old. With removals in every window, the next repair begins in the pass that ends the last, so there was no moment without one.
3. After 30 s without a lull, a handover undid the running pass.

**Fix.**

1. A slowness under 1.7 has to last six periods. The same model then gives 10 verdicts. A bound of 2 gave only 2, but a simulated machine that was 2.25 times as slow then escaped for a while on 5 of 16 seeds. A host that stops its machine is now [judged by another measure](../../decisions/cluster/setting-machines-aside.md).
2. The job publishes `Finish.WORK_UNDER_WAY` while any search lies in its memos, a rebuild's included. Once a handover is ready, passes are told so. The job then ends its repair even if windows are late, and begins no other.
3. The coordinator starts no pass after the one that leaves no work, and makes the plan in that gap. `HandoverTiming` has all the waits.

Taking the search along would mean sending the memos, which exist to be cheaper than stored state. That was not tried.

**Tests.** `PlannedMovesTest` loses a search with each of its two moves without the fix, and none with it. `PaceTest` has the model.
Twelve real nodes with 1,000 removals a second lost a search with each of four plans before, and with none of three after.

**What is left.** A search still starts again in three cases, each on purpose:

- Windows are over 10 s behind and a machine is set aside. The move then waits only 3 s. That happened three times in a run whose cores were full.
- A process joins or leaves, or memory is short. The move waits 3 s for a young repair, and 120 s for an old one.
- The search has not ended after ten minutes.

The run at full size was not repeated.

**Cost.** A move comes a window or two later, or up to ten minutes beside a large removal, and `fully_replicated` is false until then. The next repair begins that much later. A machine that computes 1.5 to 1.7 times as slowly keeps its share for three minutes, and not one.
