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

## After the second set of fixes

Another tester of the core ran the first five at `ca46ad58`, on six cores. Again no run lost a confirmed link or gave a wrong label.

| Run | Result |
|---|---|
| 31 minutes with 38 faults, 915,053 links, 1,094 retractions, 378 expiries and 113,967 reads | All 83 rules held. The worst lag was 40 s, or 95.6 s across 70 s without any node. |
| The independent check with a light load, seed 6101, 10 of 22 faults | Passed, with up to 59 s |
| Writers and resizing, 10 faults | Not fully checked, since the harness crashed before its last read. 80 rules held. |
| 56 cuts between some nodes | **Failed** once: three voters that reached each other elected no leader. That is now rarer. |
| The fuzzers | The one for expiry found a bug, which is fixed. **Three of six large ones ran short of memory,** on nodes of 384m and 400m, and still do. |
| The independent check, seed 71, on four cores of its own, 20 faults | Passed, with up to 57 s |
| The same at `d2fd17db`, on four cores of a machine with a load of 80 to 216 | **Failed:** no window for 120 s after a start of all, and one lookup timed out. Three reads of the deny-list in its last 5 s lacked an account. That was the very one which its client was to remove next, and they began 1.2 s after that call was due. The run ended before the call was recorded. |
| Retractions in bulk and expiry at `140312df`, seed 6301, 7 minutes, 19 faults, on six cores | All 80 rules held. |

A second reader checked this tester's judge. Its rules for `until` and tags are as strict as the old ones, but two overlapping retractions can excuse each other's late `until`. The rule that compared two clocks was dropped and not replaced.
The tester had also raised the harness's waits from 60 to 90 s and its clients' patience from 100 to 400 s, which was not called for. The last run had the old limits back.

## After the third set

| Run | Result |
|---|---|
| The independent check with all faults, seed 41, at `ea6716d4`, on six cores of its own. 23 of 63 faults fitted, and the kernel could not slow a network. | **Failed** the 90 s in one window of 565, by 0.2 s, while a node was paused in every window. All else held. |
| Kafka's seed 602 at `37b92318`, on six cores of its own | Passed, with lags of up to 100 s, which it does not judge |
| The testers' 197 scripts of earlier releases, at `bc6a3da9` | 196 passed. `repeats-hold-windows-past-their-bound` judges by the 40 s that are gone. Its windows closed 85 s after their end. |
| The main job in turn with 0.5.0 | Median lags of 0.90, 0.66 and 0.74 s, against 0.96, 0.62 and 0.69 s |

## At `f88371e1`

Two new testers ran these. The tester of clients and Kafka ran nothing.

| Run | Result |
|---|---|
| 32 minutes with 39 faults and 1,057,326 links, seed 7101, on six cores of its own | All 95 rules held. The worst lag was 41.4 s, or 91.3 s across 70 s without any node. Its new rule for writers' marks was weak, and had no second reader. |
| The upgrade in turn from 0.5.0 under a light load with retractions pending, and restores of both releases' backups | Exact |
| The demo on a fresh clone, and the archive outside the checkout | Worked |
| Twenty new seeds of the fuzzers | **Two failed.** 7209 stalled short of memory, and 7105 reported a missing expiry. |
| The suite on two cores | **Not finished** in two hours. None of its first 477 classes failed. |

## The last set of fixes

Three new testers ran these at `bbd19fa3`, whose product is that of `f88371e1`. They found 13 bugs. The machine's load was 46 to 197, but the first five rows had six cores that other work kept off. No run lost a confirmed link or gave a wrong label.

| Run | Result |
|---|---|
| The independent check with a light load, seed 90212, 6 of 22 faults | Passed, with up to 65.7 s |
| Retractions, seeds 90211, 90213, 90214 and 90218 | **All failed** the harness's 60 s for `fully_replicated`, which took up to 72 s. Two shared their cores with a second cluster. The first also showed [a writer's early lapse](../../bugs/closing/writer-lapses-just-after-its-batch.md), and failed the two rules that are out of date. |
| Plain senders and resizing, seed 90215 | **Failed** the 90 s in 23 windows, with up to 97 s, which led to [a bug](../../bugs/closing/turns-renew-a-refusal.md). The harness crashed before its last checks. |
| 80 faults, seed 90216 | **Failed** only the rule that compares two clocks, once in 1,467, by 29 ms. |
| Plain senders, seed 90217 | **Failed** the 90 s in 36 windows, with up to 99 s. [That bug](../../bugs/closing/old-batches-taken-for-a-queue.md) is open, and a rerun at `82ac2701` took up to 100.4 s. |
| A model of backups, restores, upgrades and retractions, 22 seeds | One **failed**, on a known bug of a restored 0.5.0. |
| The upgrade in turn under load, with retractions pending | Exact |
| The large fuzzer, seeds 8101 to 8110, comparing 2 to 46 windows each | One **failed** on a missing expiry, as 7105 had. The judge demanded expiries for idle periods, which the manual leaves out. A second reader agreed, and both records pass the corrected judge. |
| The same with the fixes to memory and expiry, seeds 802, 7105, 7209 and 8111 to 8115 | Passed. The options of 7105 and 7209 had been lost, and were guessed. |
| The tests that had been unsteady, on busy cores | None failed. `SlowBookieTest`, `MetricsIT`, `SharedMachinesTest` and `ExportPaceTest` ran 20 times, the benchmarks' `FaultsIT` 13 times and `EveryLimitIT` 12. |
| Seed 90215 again, at `82ac2701` | **Failed** on [refused retractions](../../bugs/ingest/retractions-wait-for-a-node-that-left.md) after a retirement, which is now fixed. |

These ran at `0be0a475`, each on six cores of its own. Four small fixes came later: two to closing, one to tokens and one to keys in paths.

| Run | Result |
|---|---|
| The independent check with all faults, seed 41, 7.6 million links and 94,080 reads. 21 of 63 faults fitted. | Passed, with up to 79.4 s |
| 80 faults, seed 90216 | Passed |
| Plain senders and resizing, seed 90215 | **Failed.** Two of six waits for windows took over 60 s, as [the open bug](../../bugs/closing/old-batches-taken-for-a-queue.md) would cause. In the restored cluster, all 12 replayed batches had `denied` links, and the labels of 14 of 15 windows differed. The manual says that a backup's deny-list holds for links that are sent again, which the judge does not allow for. Nobody checked that this explains every difference. |

The suite on two cores, at `652d1644`, was stopped after over two hours and 441 classes, none of which had failed.

In turn with 0.5.0, the main job at `dec848cd` had median lags of 0.65, 0.60 and 0.66 s, against 0.85, 0.72 and 0.59 s. The worst windows took 1.01 and 1.31 s.
