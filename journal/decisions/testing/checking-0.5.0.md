# Checking every promise of 0.5.0

**Problem.** Writers, retractions, tags, zones and the sink had each been checked, but no record held them all. The sink ran only beside the Kafka source, so never with writers.
Networks were cut only without retractions, and no process died while they could be. A model that had written none of the product made this check.

## Which record judges which promise

The rules in capitals are [the checker's](../../../docs/checker.md#the-promises). The *second checker* and the *oracle* are Python programs that share no code with it, and are not in the repository.

| Promise | Judged by |
|---|---|
| An acknowledged link is in its window once, and a rejected one in none | `EXACT_LINKS`, `TRUE_REASONS`, `ONE_VERDICT`, second checker |
| A window is exact, whole and in order, and no read goes back | `EXACT_COMPONENTS`, `ONE_WINDOW`, `WINDOW_ORDER`, second checker |
| Failures only delay, and an old or empty disk catches up | `PROTOCOL`, `PROGRESS`, `STATUS`, second checker |
| Results within 90 s; plain senders are not late; a minority does not acknowledge; reads go on | second checker; `OUTAGE` |
| A writer is never late or forgotten, and no window passes its mark | `WRITERS` |
| Lapses, `sole`, stuck calls and placeholders | 14 scripted cases on one real node. No record under load. |
| Holds and restamping | oracle; the second checker has holds too |
| Retractions are durable, whole and ordered; splits; an account's own links; expiry | `EXACT_*`, `WINDOW_ORDER`, oracle |
| Tags, and reading `before` a time | `EXACT_COMPONENTS`, `WINDOW_ORDER`, `ONE_WINDOW`; prefixes by the oracle |
| Windows go on without a zone or a machine | `scripts/check-machines`, and the scenario `zones` |
| Kafka's links count once, and the sink writes each change once and in order | `EXACT_LINKS`, `OUTAGE`, `SINK` |
| A backup holds links, tags and retractions | `RESTORE` |
| Three synced copies in three zones, budgets, roles, the audit log and old formats | Tests alone. No record shows them, and no power was cut. |

## Planting violations

45 violations were planted, one at a time, in a real record that had passed. 44 were caught. `OUTAGE` and `RESTORE` had no case in that record, and are planted only in `VerifierTest`.
The miss, and four gaps that reading the rules showed, became new rules:

- The list of retractions could name another window than the retraction itself had. This was the miss.
- A retraction's `until` and a tag's window were taken on trust. A cluster that put both a minute late would have passed.
- A retraction could be called `applied` before its window was published.
- No change of tags was repeated under its key.
- The sink's keys were not read.

`scripts/check-cuts` became `scripts/check-machines`, which has all features and 27 kinds of fault in one record.

## Before the last changes

All of this shared four cores, often two or three runs at a time, so its lags say little.

| Run | Commit | Covered | Result |
|---|---|---|---|
| `check-machines`, 30 minutes | `8471a91d` | 36 faults, 3.7 million links, 201 retractions, 32,620 reads | Passed, but the sink fell behind. The worst lag was 154 s, beside another cluster. |
| Second checker, all faults | `da3c4175` | The 18 of its 63 faults that fit its time, and 6.1 million links | Failed: 49 violations, all for the id `null` |
| Nine secured nodes | `01ba95be` | 70% of datagrams lost for a zone, a machine and a pair; a machine stopped half the time for two minutes; a kill of all | Passed. The slow machine got fewer partitions after 71 s. |
| Oracle: shapes of up to 20,000 accounts | `da3c4175` to `01ba95be` | Chains, cycles, ladders, grids, cliques, wheels and many hubs. They lost every link, every other one, their middle or their label, and got links back. | Passed, also with expiry and restarts. One more run timed out while being judged. |
| Oracle: held windows | `98179905` | Six holds or silent writers, 14 kills and pauses, 215 retractions and expiries | Passed |
| Oracle: backlogs of up to 30 windows at once | `f32ace95`, `01ba95be` | Two wipes, five lost zones, three kills of all, and a node added, replaced and retired | Passed |
| `MixedRunTest` with such removals, tiny heaps, and passes without room | `8e310084` | 109 seeds | Passed |

**The sink fell behind without limit.** In 28 minutes it wrote 126 of 840 windows. While loops ran without a break, an export of 2,000 merges took 6 to 10 s, against 0.35 s otherwise.
Exports gave way to windows by pausing seven times as long as each fetch had taken, however few rows it had, and on busy cores that time is mostly waiting. `8044b263` bounds the pause by the rows.
No rule fired, since the sink caught up once the load ended. It showed only because the run was slow to end, and the checker still has no bound on the sink's lag.

**The id `null`.** The second checker was written for 0.4.0, and sends `null` as a valid id. A new cluster now [refuses placeholders](../../../docs/files.md#placeholders), as it is meant to, because they joined strangers' rings.
In all 49 batches, the only links in dispute were those refused for that id. So that checker is out of date, and the cluster is right.

**Wrong guesses.** Unusual removals, and the paths for small heaps that no fuzzer had taken, seemed the likeliest places for a wrong answer. Neither gave one. A lag of 60 s that began just as
datagrams were dropped in a secured cluster probably came from starved cores: with the cores to itself, a larger cluster lost more datagrams and lagged about 12 s.

## The last check

These ran side by side at `3c5d2aee`. **No run had a wrong answer or lost a link, but only the first passed.** None was repeated.

| Run | Cores | Covered | Result |
|---|---|---|---|
| `SEED=601 RATE=2000 scripts/check-machines DIR 1800 --memory 700m --partitions 14` | 5 | 53 faults, 3.6 million links, 324 retractions, 922 windows, 45,698 reads | **Passed.** No timely link was rejected. The lag's median was 2.7 s, and its worst 68 s, after a kill of all nodes. |
| Second checker, unchanged | 4 | 18 of 63 faults, 6.4 million links | **Failed:** 54 violations, all for the id `null`. Every other rule held. The worst lag was 83 s. |
| The same with `--allow-id null`, and seed 71 for other faults | 4 | 17 of 63 faults, 8.2 million links | **Failed:** 87 windows over 90 s, 669 violations of "a queued link is not late", and one lookup refused with a 429 for memory during a handover |
| `local mixed --clock kafka-wall --retract --rate 2000`, seed 602, 14 minutes | 3 | 85 faults, 2.1 million links | **Failed** `PROGRESS` and `COVERAGE`. No timely link was rejected. Only 71 of 572 windows were compared with the sink. |
| `local zones --clock kafka --retract --restore-onto 3`, seed 603 | 3 | 43 faults, 1.6 million links, 1,454 reads of the restored cluster | **Failed** `PROGRESS`: without a zone it waited 180 s in vain for the sources' watermark, and a retraction was not applied in time. The worst lag was 591 s. Every other rule held, `SINK` and `RESTORE` too. |

**Late after a kill of all nodes.** All nodes were killed in a large pass, with 1.7 million accounts. Windows then came up to 148 s late. Some closed 120 s after they were due, while a plain sender still had links queued for them,
and those were rejected as `late`. That is about the 85 s bound plus the outage, so it may be the stated limit for plain senders. This was not worked out.

**Kafka's sources hardly advanced under constant faults.** Nine Java processes and the checker shared three cores, and a source or the broker failed about every 25 s. The group committed almost nothing meanwhile, so one window
was held for 18 minutes. Most of the backlog was committed within three minutes of the last fault, but the cluster had not caught up when the checker's patience ended. The likely cause is that a source needed longer to start and commit
than it was left alive. Commits had also just moved to the background, in `d2e3b484`. No run with more cores or without that change was made, so neither is ruled out.

**The sink** kept up better than before. At its restarts in the first run it was 20 s to 3 minutes behind the clock, the cluster's own lag included.

**The mistake** was to run four clusters on sixteen cores. It covered more faults, but the failures of time cannot be told from a lack of processors.
