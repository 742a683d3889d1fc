# Running the scripted tests on fresh seeds

A scripted test passes on its own seed, and every change of timing in the engine deals it a new one. So a test that fails on one seed in fifty is a
fault that will show sooner or later. `scripts/simulate --tests` repeats the tests on other seeds, in rounds.

One round takes about 500 s of CPU, so 200 rounds take 28 core-hours. With four cores I sorted the tests by their cost.

| Tests | Rounds | Runs | Failed |
|---|---|---|---|
| the 105 cheapest | 200 | 34,400 | 15 |
| the next 48 | 50 | 12,050 | 6 |
| `StarvationTest`, with every node paused | 50 | 200 | 0 |
| the 29 dearest | 10 | 2,690 | 2 |
| random runs | | 2,000 | 0 |

No run gave a wrong answer or lost a record.

## What was mended

| Failure | Cause | Change | After it |
|---|---|---|---|
| Late records after a power cut of all nodes, in 1 of 150 runs | A restarted node was taken to have refused its clients, who then retry within 2 s. But a request to a machine without power hangs for 4 s first. | Windows wait until 6.25 s after the process's start. | 0 of 600 |
| A read waited for the failover of an owner that was cut off at a commit, in 14 of 200 | The owner's report overtook its notice to the standby, and the cut lost the notice. | The standby confirms the notice, and the owner waits up to 40 ms for that. | 0 of 200 |
| A read waited for a new coordinator, in 1 of 50 rounds | The next window was published during the read, and the node forgot the totals of the one being read. | A read keeps the commit that it began with. | That seed passes. |
| A slow coordinator's failure had cost no partitions, in 15 of 41 runs | It had stored a plan without itself, and its successor counted in that plan. | Each node remembers the plan under which a node was found slow. | 0 of 909 |
| A node that had returned never got work, in 12 of 162 runs | The choice of a handover went by reports that are one round old. Once it had changed, it changed back in every round, and each change restarted the load. | The coordinator prefers the handovers that it has begun. | 0 of 162 |

My first test for the late records had twenty clients, and passed without the change. The first of them to get through looked like the head of a queue, and
the window waited for the rest. One client alone was late every time.

For the standby, the other way was to send the journal's end with the report and the commit. That needs no wait, but it puts every partition's end through the
coordinator at every window. I built only the confirmation. It adds a round trip to each pass, which I have not measured on real machines.

## What still fails

- With most disks slow, the busiest node is [sometimes excluded](../cluster/finding-slow-nodes.md#what-to-measure).
- A narrow link on the coordinator or the metadata's leader was not yet dealt with after 15 s, in 2 of 20 runs.
- After two nodes of a full cluster have died and one has returned, a node's pages passed their capacity by up to 0.1%, in 2 of 250 runs. The pool lends more, so nothing failed.

## The rounds that never ended

Of 200 rounds at `3a9da7b`, 24 did not end, and nothing records why. I could not find the cause. One endless run would stop all later ones, since `LongLoopTest` waits until it has the JVM to
itself. But round 1177, the first after the 176, ends on that code, and so do all 200 rounds of the likeliest loop, in `StaleOwnerTest`. The run may simply have been stopped, as it needs 28 core-hours.
A script now fails after three simulated hours, so an endless one would name itself.

## Limits that came back

The heavy job has its long steps again. `BoundedCostTest` got back its peak of six restarts, which failed by chance in one of four rounds, so it compares both the peak and the mean of 43.
`FailureHistoryTest` allows a crash 1 s plus the election that was drawn, and not the longest possible one. `BrokenLinksTest` could not go back to outlasting three cuts in a row: that takes 12.6 s, and a node that
stalls on and off must be out within 10. The coordinator now has to outlast three cuts that are apart, and be gone after three in a row.
