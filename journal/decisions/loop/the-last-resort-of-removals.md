# The last resort of removals

**The problem.** Repairs, floods and rebuilds share the supersteps of windows, so their failure is the window's. Testers (models) found five wrong estimates of heap, and every one stopped 0.7.0 for good. There will be more.

**What was chosen.**

1. The coordinator puts `Retry` into each batch from a failure of the job until the next commit. It is the only thing that has to outlive the failed pass, and a new coordinator learns it again by one more failure.
2. In a retry the job runs a `RestingPass` in place of the `RetractingPass`. It has the window's links, and their copy for a rebuild. A switch that was due is taken back to catching up.
3. That pass stores the count (`Setbacks`). The work rests for 0, 1, 3, 7 and at most 63 s, so a cluster with short windows catches up between failures.
4. From the third setback on, repairs stop and a rebuild applies the retractions. It needs no heights and no searches.

**Options that were not taken.**

| Option | Why not |
|---|---|
| A flag in each kind of work, inside `RetractingPass` | Seven places would have to heed it, and the next kind of work would have to remember it. A separate pass leaves out whatever is added later. |
| Catching the exception inside the job | The heap's gate refuses whichever allocation comes next, which may be the links'. And half a superstep has been written by then. |
| The count in the control record | It needs a write of its own and a rule for when to reset it, which only the job knows. |
| Shrinking the input at the first failure, as before | Three setbacks would leave passes at a 64th of their size for twelve minutes. Now the input shrinks only if the window fails without the work too. |
| Counting every retry | A load whose input outgrows the heap fails every few minutes, and would start rebuilds. Only a window that succeeds at once with the same input counts. |

**Wrong guesses.** Both were found by `SetbacksTest`, with a repair that always throws.

- The first version began the rebuild at the third setback. But the failed passes had also written the retraction's tombstones, and were undone. So the rebuild lacked that retraction, and a whole second one was needed. It now waits for the tombstones.
- The switch lets repairs go on, and one began in the same window. It failed, which undid the switch, and so on for ever. Repairs now stay off until the window after the switch.

A `Move` cannot be left out, but need not be: it begins and ends within one window, and a failure undoes all passes of that window.

**Checks.** 200 seeds of `MixedRunTest` with a retry in every second to ninth window gave no wrong read. Seed 128 needs more than the test's 250 windows to apply its last retraction. Its last setback is 40 windows before those begin, and its flood reads one account in a superstep, by the test's tiny limits. It ends when given longer.

**With only the last resort,** and none of the five causes mended, on one node:

| Case | Windows | The retraction |
|---|---|---|
| Searches through a hub | went on | applied 11 windows later |
| Beside a pair with many kinds | went on | applied |
| 16 labels | went on in five runs of six | applied by a rebuild, after three failures. In the sixth the node no longer answered at the end. Its log was not kept, and it did not recur. |
| The first heights | went on, 580 in 90 s | still pending |
| A rebuild that reads all own links | went on | pending, since the rebuild is what fails |

**What it does not cover.** Work that ends the process, by filling the heap with objects that the gate does not see, reports no failure. Counting lost processes too was considered. But two lost nodes in one window are routine in a large cluster, and would then cost a large removal its preparation. If marking or the rebuild itself fails every time, windows go on but the retraction stays pending, and says so.
