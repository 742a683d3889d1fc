# Running ahead of a long window's end

**Problem.** On [a thousand nodes](../cluster/a-thousand-nodes-again.md), a minute's window was published 4.0 to 5.8 s after its end, 6.3 s with a killed worker and 7.9 s with a killed machine. The goal is 4 s. An early pass
needs 100,000 links for each node, which that cluster never had. So all 24 million waited until the last 1.5 s, for a pass of 3 to 4 s, and a kill undid it.

| Option | Against it |
|---|---|
| A lower threshold by size | Passes would run back to back, and their barriers are most of a large cluster's cost. |
| Start as long before the end as the last large pass took | It needs an estimate, which each new plan loses. The one large pass is still running when a failure hurts most. |
| **A pass whenever input has gathered for five times as long as is left** | Chosen, and the only one that is kept. A minute gets one or two more passes, and windows of under 9 s get none. |

In a minute, passes start at 50 s, at 58.3 s and at the close. They take 83, 14 and 3% of the input.

| Where the 6.3 s went | Then | Expected now |
|---|---|---|
| The new plan and the restore, which began 1 s before the end | about 0.3 s | the same |
| The input that is run again | all of it, in 3 to 4 s | a sixth |
| A second pass, the close and the commit | about 2 s, by subtraction | the same or less |

So we expect about 3 s, and the floor is one pass over nothing, which we did not time there. **None of this was measured on many nodes.** `ShortWindowsTest` shows only when the passes run.
