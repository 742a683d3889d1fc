# Checking 0.6.0

A tester of the core (a model that had written none of the code) ran these at `84c4bd6c`, on three to six cores. Many fixes came later, so they are no check of the release. No run lost a confirmed link or gave a wrong label.

| Run | Result |
|---|---|
| The independent check with all faults, seed 41, 7.3 million links. Only 22 of 63 faults fitted its time. | **Failed** the 90 s in 13 windows, with up to 100.5 s while a node was paused in every window. |
| The same with a light load, seed 42, 12 of 19 faults | **Failed** the 90 s in 2 windows, with 91.1 s. Those pauses alone gave 86.9 s on six idle cores. |
| Retractions in bulk and expiry, with all nodes killed for 75 s, an old disk, a backup and a restore | Passed |
| Retractions with denials, expiry and feeds, with cut ports, all nodes cut off for 75 s, and resizing | Passed |
| A user's job, twice | **Both failed,** on [500s from a starting node](../../bugs/cluster/starting-node-answers-500.md). |
| 40 calls at a starting or isolated node | **Failed** for the same reason. |
| `propagation`, twice, once with outages of all nodes | Passed |
| All five nodes killed, paused or cut off for 100 s | Passed, with no late link |
| Outages on a faked clock | 50 minutes passed. Two hours ran out of time on crowded cores, and then passed. A day ran out of time, and is unchecked. |

The tester replaced the judge's rules for a retraction's `until` and a tag's window by the new ones, and dropped one that compares two clocks. No second reader has checked that.

[Kafka's two failed runs](../kafka/sources-under-constant-faults.md) of 0.5.0 were repeated too.
