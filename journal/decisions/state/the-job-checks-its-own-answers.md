# The job checks its own answers

## The problem

The job checked almost no invariant while it ran, so a wrong ring was published without a sign, and a later rebuild destroyed the evidence. A false alarm stops a cluster, though, and so would damage from an earlier release.

## The checks

| Check | Where | If it fails |
|---|---|---|
| The sizes of all rings add up to the accounts | each window's finish, also in shared loops | The pass fails. |
| All partitions agree on the state of removal | each superstep with removals, and each pass's first | The pass fails, and names two partitions. |
| Only a root is changed as one. No ring loses more accounts than it has, and one that goes on has a label. No size has fewer than no rings. | where the forest is written | The pass fails. |
| A rebuild finds no ring larger than it was, and none split if it applies nothing new | its switch; while it files pieces, only the first | It logs, and goes on, since it mends the rings. |
| An id's bound is within its cap | each sighting | Its links are counted. That is [the fix](../../bugs/state/an-id-escaped-its-cap-by-its-slot.md), and no alarm: a stale bound is legal. |
| A freed row has no link | up to 128 rows and four entries of each, in each pass of a sweep | It logs, and frees none of that pass's rows. |

A failed pass is run again from stored state, without the work for removals. The two that only log would otherwise stop all removals for damage that is already published.
`InvariantsTest` plants a mistake for each of the five alarms, and every test that uses `RetractingRun` fails if one is logged.

## Choices

**Comparing partitions.** The plan was a hook in the coordinator's commit. An aggregate whose fold throws does the same without a change to the engine. For the sizes, each partition adds a share to the low bits, so the fold knows when the sum is complete. It then gives 0, which is not stored with the window. A sum cannot name the partition that is wrong.

**Inherited damage.** Each partition notes its surplus at the upgrade, and subtracts it until the next rebuild. The rebuild's audit is silent while [the mending](mending-what-0.7.0-spoiled.md) is pending. A dissolved ring's size was first checked in `ForestWriter.dissolve`. That was a false alarm in 140 tests, since the root's account has left by then. It is now checked before anybody leaves.

**Not built:** comparing owner and standby, sampling heights, and requiring that a freed row has no height. The last is no invariant, since a rebuild leaves the rows of invalid trees.

## Cost and false alarms

On one node with 10,000 links and 100 removals a second, 44 of 15,120 samples were in the checks or the mending: 0.3% of its processor time. That is one run on a crowded machine.

No check stopped a pass in 2,000 new seeds of the simulation with caps. Three of them failed for slow progress: 901804, 901866 and 901895. All three save their loop after every superstep, have passes of at most 1,024 bytes, and were still publishing. They were not run without this change.
The simulation does not notice the two checks that only log. The random tests of the job do.
