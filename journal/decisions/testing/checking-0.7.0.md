# Checking 0.7.0

**Problem.** The release needs a check from outside after its last fixes. A model that had written none of the product made it. [The list of promises](promises-of-0.7.0.md) says which check judges each.
Before this, nothing that is independent of the project had judged caps, searches, forgetting or the Redis protocol on the wall clock.

**Outcome.** No run that was judged lost an acknowledged link or gave a wrong answer. Both runs of 30 minutes kept every promise. **The check is not clean:** windows missed the 90 s after all nodes had been killed, with up to 153 s on four cores,
and other runs failed on time or on out-of-date expectations. Of the second checker's 63 faults, 50 fitted, but only the record with 26 of them was judged in time.

## The method

Each check records what its clients send and get back while nodes fail, and then compares the record with its own recomputation.

| Check | What it is |
|---|---|
| The project's [checker](../../../docs/checker.md) | It ran through `scripts/check-machines`, with `--bind-kinds` and `--cap` added to that script's `settings`, and as `check local` for a restore. |
| The second checker | `outside-check/run` has 63 faults, plain senders and the limit of 90 s. `run-repair` has writers, retractions, tags and zones. Both were written for earlier releases. |
| The third checker | See below. |
| The scripts | 232 reproductions of former bugs, and one adapted copy |

### The third checker

It is about 850 lines of Python that were written from the interface and the manual, and are not in the repository. Each node has its own network namespace, TLS and tokens. The cluster has caps, kinds, expiry and `--forget-unlinked`, and keeps only 40 windows, so that the rows of gone accounts can be reused.

| Part | What it does |
|---|---|
| Links | Two random giants, a grid, and payments whose ids come and go. 100 cards stay near their cap through repeats and expiry. Hubs, bridges, chains, cycles and bad feeds are sent, and retracted some seconds later. |
| Retractions | Accounts, pairs and ranges of time from anywhere, a giant's label, and slits and blocks in the grid |
| Reads | Pipelined `MGET`, every search, previews, paths, histories, members, rankings and own links, also of windows that are about to go. Each window's links, merges and splits, and every twentieth's labels and full ids. |
| Tokens | Callers without the right, a token that is revoked on an open connection, and marked ids that the audit log must have |
| Faults | Kills, pauses and cuts of one or two nodes, kills and pauses of all, a slow node, an empty and an old disk, and a node that is added and retired. In one fault all nodes stop, two disks lose their last 1 to 2 s, and a third node stays away for 35 s. |

14 wrong replies were planted in a record that had passed, and each broke its rule.

### What had to be adapted

The interface of 0.7.0 differs on purpose from what four outside clients expect. Each was changed in a copy, and no rule of a judge was touched. Nobody else has read these changes.

| Client | It expects | The change |
|---|---|---|
| `outside-check/run` | that an id such as `card:5792841348.0` is taken. A new cluster refuses that as a reformatted number. | Its ids end in `.1` to `.97`, and not in `.0` to `.96`. |
| The same | no gap when it resumes a stream by a bare number | It sends back the header `Windlass-Cluster`. |
| `run-repair` | that a watermark closes a restored cluster's windows. The backup's writers now hold them. | It ends those writers first. |
| `kafka-paused-node-counts-twice` | that batches go to a node without partitions. They now go to their owners. | It pauses an owner. |

[The earlier attempt](breaking-forgetting-and-reused-rows.md) reports that the promises held in `outside-check/run`, and names no such change. Why it did not meet the first two is not known.

## Before the last fixes

These shared four cores, mostly two at a time. During the first five, up to nine nodes of other work ran on those cores too. So their lags say little.

| Build | Run | What it reached | Result |
|---|---|---|---|
| `1320e31f` | Third checker, seed 9001, five nodes | 305,000 links, a kill. Retractions took a median of 94 s. | **Failed** for 7 forgotten accounts, through a mistake of the judge: see below. The same record passes the corrected one. |
| | Seed 9002, one node without TLS | 332,000 links, 4 kills, 23 retractions that overtook others | exact |
| | 23 scripts, among them the adapted copy | They were stopped before 14 more, to free the cores. | All 23 passed. |
| | `outside-check/run --light`, unchanged, seed 9101 | 3.4 million links, 12 faults, most of them harm to disks | **Failed.** It reported 95 wrong verdicts and 155 faults of streams, for the first two reasons above. And 20 windows missed the 90 s, with up to 111 s, after a start of all nodes on old local copies. |
| `f0b9ab7a` | Third checker, seed 9003, three nodes | 292,000 links, 6 faults | exact |
| | `check-machines` with caps and forgetting, seed 9201 | 157,000 links, 4 faults | passed |
| | Third checker, seed 9004, four nodes | 391,000 links, two disks that lost their last writes, and a fifth node | Exact, but **two waits failed.** The script tried to retire node 4, which [the manual](../../../docs/resizing.md#limits) rules out for a voter, and then killed it. |
| `7a218084` | Seed 9005, one node, now with the grid and the cards near their cap | 958,000 links, 7 rebuilds, a kill | exact |
| | `check local brief` with caps, forgetting and a restore, seed 9301 | 371,000 links, 7 faults | passed |
| | Third checker, seed 9006, one node, a grid of 109,000 and no expiry | 98 retractions, a kill | exact |
| | `outside-check/run --light`, adapted, seed 9102 | 935,000 links, 2 faults | The promises held. |
| `0f8a2bfb` | Third checker, seed 9007, three nodes, with hubs | 5 prepared removals, 4 rebuilds, 5 faults | exact |
| | `run-repair`, unchanged, seed 9103 | A backup and its restore | **Stopped with no result,** while it waited for the restored cluster's writers. |

**The judge's mistake.** An expiry matched a link's first sighting, and a later request removed its other sightings in the same window. The judge gave the link to the request, and kept its ends. The manual gives it to the one with the earlier `until`, and so does the cluster.

**The 111 s** are put down to the crowded cores, on which windows were 56 s behind even without a fault. The last check missed the 90 s too.

## The last check

These ran side by side at `0410ff67`, which has the release's last change of behaviour. Each had cores of its own, unless its row says otherwise, and the machine's load average was 100 to 186. None was repeated.

| Run | Cores | What it reached | Result |
|---|---|---|---|
| **30 minutes** of `check-machines` with caps, expiry and forgetting, seed 9401, six nodes and a sink | 4 | 77 faults, 892,000 links, 908 windows, 39,701 reads | **Passed.** The lag's median was 0.9 s, and its worst 53 s. |
| **30 minutes** of the third checker, seed 9402, five secured nodes | 5 | 46 faults, 4.4 million links, 907 windows, 1,015 retractions and 546 expiries. 14,006 ids became full, and 385,000 accounts went. | **All 59 rules held.** The lag's median was 1.4 s, and its worst 56 s. Retractions showed a median of 20 s after their `until`, and at worst 112 s. |
| `outside-check/run --faults all`, seed 41, for 1,520 s | 5 | 25 faults | **No verdict.** The record was complete, but its judge was stopped when the time was up. |
| The same with `--light`, seed 9403, and that list of faults from its end | 4 | 5.8 million links, 61,062 reads, 26 faults | **Failed** the 90 s in 164 of 767 windows. All other rules held. |
| `run-repair` with large retractions and expiry, seed 9404, for 300 s | 4 | 522,000 links, 201 retractions, 76 expiries, 6 faults and a restore | Exact, but **two rules failed,** twice each: see below. |
| `check local mixed --secure` with caps, forgetting and a restore, seed 9405, four nodes | 4, shared with two scripts at a time | 870,000 links, 4 faults | Exact, also after the restore. **Failed** `PROGRESS`: a retraction was not applied within 3 minutes of the last fault, and windows were up to 239 s behind. |
| The scripts, six to ten at a time | 8 to 12 | All 232, and the adapted copy | 226 passed, the copy among them. The other seven are below. |

**The 90 s.** Windows took up to 111 s after all five nodes had been down for 20 s, and up to 153 s while all six were killed three times during large windows. Each of those three starts took 37 to 40 s.
The nodes and the clients shared four cores. [The known issues](../../../docs/known-issues.md#delays) have the same from an earlier release. It was not tried on more cores or beside 0.6.0, so it is not known whether this release is slower. The kernel could not delay packets, so `slow_node:network` slowed the processor instead.

**`run-repair`.** Twice, a restarted node had its copies in place only after 66 s, and the script waits for 60. The check at a start [gives way to running windows for up to a minute](../../../docs/storage.md), and 0.6.0 [failed in the same way](checking-0.6.0.md#the-last-set-of-fixes).
The rule that compares the cluster's clock with the client's failed for 2 of 1,504 windows, by 5 and 13 ms more than it allows for the difference. Each window had been due for about a second, and closed when that very mark came. The rule that asks the same without a clock held.

**`check local`** was starved: the scripts were put on its cores to save time, and each node got a third of a core. One took 42 s to start. Once no further scripts were started there, it caught up within three minutes.

| Script | Result | Cause |
|---|---|---|
| `removal-takes-back-events` | could not check | It resumes a stream by a bare number, and gets the documented gap. A copy that names the cluster passed. |
| `corrected-field-no-letters-after-a-restore` | **failed** | It moves a restored cluster's watermark 3 s after the source has read the topic, and gets the documented 409, since the source's writer holds the window for 2 s more. A copy that repeats the call passed. |
| `kafka-restamped-lost-in-restore` | **failed** | The same 409, for the writer of a source that it has stopped. A copy that ends that writer passed. |
| `returned-nodes-fill-the-disks` | could not check | Its filling overshot to 79% of the budget, where it needs under 75%. Why is not known. A copy that prints each step stopped at 72%, and passed. |
| `kafka-paused-node-counts-twice` | could not check | No batch goes to the node that it pauses. Its adapted copy passed. |
| `start-short-of-cpu`, `repeats-hold-windows-past-their-bound` | could not check | Both are known to fail. Here, on shared cores, the first's cluster did not start in time, and the second sent too few batches. |

## The tests that were changed

Changes that remove lines from tests were read from `1320e31f` to `365a9e7b`, but not the rewordings of comments.

| Test | Change | Judgement |
|---|---|---|
| `ClientsPartTest`, a stuck queue | Its batch has 20,000 links, and had 2,000. | As strict. It still asserts that the batch was stuck. |
| `WaitingInputTest` | It waits for the backlog that it had asserted at once. | As strict |
| The helper `StoredHeights` | It leaves out the trees of rings that another has absorbed. | **Narrower.** It is as strict only if those are never read again, which was not checked. |
| `LookupPipelineTest`, spilling over | Two cases were deleted. | They went with their code. |

**Not checked.** Graphs of over some million accounts, and lookups at a high rate. A snapshot of a node's memory, and real power cuts. An upgrade, or Kafka sources under constant faults.
The third checker's graph is small, so rebuilds applied many of its removals, and it does not count the rows that were reused.
