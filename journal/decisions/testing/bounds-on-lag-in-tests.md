# Bounds on lag in the simulation that the rule contradicts

**Found by** runs of the simulation on fresh seeds. None showed a late link.

**A lag of 25 s, in rounds 1014, 2015, 2021 and 2022.** One node is paused and the coordinator is killed. If those two hold two copies of a partition's state, the cluster waits for them, which the test allows. But
the partition's input can be restored without them, so ingest was back for 8 s, and the test took that for the end of the wait. It now also watches for the status that names the missing copies.
Its bound for that wait had allowed a crashed node only 2 s after its return, and failed in round 4033. A request may hang in any node that is starting, so the bound is now one detour
from the return. That is 3.25 s more than before after a crash, and 0.75 s less after a pause.

**A lag of 10.0 to 10.5 s behind stragglers, after a cut of 6 s.** The bound of 10 s was older than the rule against late links. A node that is cut off takes calls for another 4.5 s, and the last of them may cost its client a detour of
6.25 s. A queue that meets the node at both ends of that time has lost 10.75 s, and stragglers look just like it. So that is now the least bound for such a cut, with the time to publish. Other failures keep 10 s.

**A lag of 20 s in `FailoverTest`, which allows 15 s.** It pauses a node for 8 s in every window, at times 11 s apart. Fresh batches that are delayed in the grace now
[hold the window before theirs](../../bugs/closing/late-behind-next-window.md), so a window can still be open when the next pause begins. A queue may meet that node too. Only a window that
is still unpublished then, and still within its 15 s, is now allowed one detour more. Kills, single pauses and all verdicts keep 15 s.

**A lag that is 9 ms too long without the wait for retries, in rounds 8092 and 8158.** The test allowed the outage and 500 ms. A coordinator saves what it knows every 400 ms, at its next tick of 100 ms.
Its successor must take all the time since then for an outage, which gives that much grace back: 439 ms in the first run. That left nothing for publishing. A coordinator's failure now gets those 500 ms and the 150 ms that
another test allows from a close to its result. A worker's keeps 500 ms. The whole lag was 6.3 s in both runs, and its bound stays.

**A lag of 13.24 s, in round 8192.** The cut took the metadata's leader too, and the cluster was back only after 5.1 s. A batch that is refused until then may be retried 2.25 s later, at the silent node, and
lose 6.25 s there. The test's bound of two detours assumed a shorter outage. It is now the larger of the two sums, as in `aFailureCostsNoMoreThanOneRetry`, and so changes only for outages of over 4 s.

**70 s after a long gap, in `ClockJumpTest`.** The doubt lasts 60 s. Nobody watches for absent nodes in that time, so one detour follows, and we measured 66.4 s. Two bounds are now 66.95 s, and a single node's is 306.95 s where it was 330.

## Fresh rounds

`NeverLateTest`, `DelayedBatchesTest` and `StarvationTest` ran on rounds 4001 to 4035, and not the 200 that we wanted, for lack of processor time. Only that run of round 4033 failed. Rounds 1005, 1014, 1061, 1126 and 2015 to 2022 pass in the tests that had failed there.

## Earlier changes to these tests

| Change | Verdict |
|---|---|
| Late links were excused if they met a node over 10 s after its failure. | Undone before. |
| 11 s for a node that is cut off from its peers | It gave way to the rule, as above. |
| 6 s, and not 2 s, after an outage | It gave way to the rule: a request may hang in a silent node just before that returns. |
| Tests of 1.5 s of lag after a crash were deleted, and stragglers got 6 s. | They gave way to the rule: a closed port alone costs 2.25 s. |

## Waits that chain

An outside check on an overloaded machine once saw 51 s of lag after a cut, and its logs are gone. It fits the [known chain](../closing/closing-by-delays.md#waits-that-chain): while calls take over a second, every batch with
one old link holds that link's window. Nothing tells such a batch from a merged backlog, which is owed its window, so the rule allows this up to the bound. We did not reproduce it.

A tester twice saw 31 s with one node on a line of 30 kB/s, which kept going absent and returning. By the code, each absence adds a wait. A client need avoid a node only until its `/health` answers,
so it may indeed meet it each time.

No chain can pass the bound, since the closer closes by a window's age before it looks at any wait. `NeverLateTest.waitsThatChainForEver…` now shows that for three windows in a row, under a paused node, stragglers
and a batch that is never read. One link of such chains was [not needed](../../bugs/closing/confirmations-in-turn.md).
