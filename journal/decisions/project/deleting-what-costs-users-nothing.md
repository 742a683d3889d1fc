# Deleting what costs users nothing

## Problem

Main code had grown from 112,000 lines in 0.4.0 to 178,000 in 0.6.0, and was at 195,219 when this work began. A design review estimated that 3,800 lines could go without any loss to users, in three places:
the benchmarks and the checker, the code for running beside older nodes, and `JvmFlags`.

## What each cut gave

These are lines of Java under `src/main`, with blank lines and comments.

| Cut | Estimate | Removed, less what was added |
|---|---|---|
| One harness, and six benchmarks dropped (`8605c972`) | 3,000 | 1,510 |
| Running beside older nodes (`6affdb69`) | 700 | 194 |
| `JvmFlags`, with the thread that called it | 91 | 141 |
| Logic that was written twice | | 22 were added |

**The estimates were twice too high,** for the reasons below.

## The harness and the benchmarks

`bench` and `checker` each started a cluster and sent signals to its nodes. The checker's code could do more, so it became the module `harness`, split into `LocalCluster` and `Processes`.
The harness judges nothing. So a bug in it can spoil a run, but cannot make a wrong answer pass.

The review also counted two `Injector`s, two `Nodes` and two `CitedLinks`. Only their names are alike:

- The benchmarks' `Injector` went with `bench wall`. The checker's writes each fault into the history, and waits for recovery.
- The checker's `Nodes` records every call, while the benchmarks' retries until it has an answer.
- `CitedLinks` are judges, which are meant to be independent.

| Benchmark | Decision |
|---|---|
| `fresh`, `wall`, `cpu` | Dropped. `whole` has the same figures, with faults and by stage, and checks every answer. |
| `preload`, `export`, `verify` | Dropped. They shared `wall` among machines, and `whole --share` needs no export for its check. |
| `reads`, `links`, `sizing`, `kafka`, `ingest`, `replay`, `components` | Kept. `whole` measures none of that, and the manual's sizing needs `sizing`. Making them phases of `whole` would have moved their code, and not shortened it. |

Some measurements are gone, and need release 0.6.0's `bench`: the lag for plain senders, the lag after a kill of all nodes, and the cost of a request from a thousand connections.

## Older nodes

The upgrade to 0.7.0 stops all nodes, so a node never meets an older one. We read every line of main code that names a release, about 120. **Most of them read stored data,** and stay.
What went was the flag `isUpgrading` with its wrapper of every loop, probes for whether a node knows a query, and the clients' ways round calls that 0.5.0 lacks.
Two more went later: `Gateway`'s way round an owner of 0.5.0 that keeps no places, and a new cluster's refusal of the keys of a Kafka source of 0.3.0. That refusal was a guard and no way round, so it has a price:
such a source may now skip links in a new or restored cluster without a word. The upgrade page says never to run one there.

Three things looked like candidates, and stay:

| Code | Why it stays |
|---|---|
| `FirstSettings.followEarlierRelease`, and the upgrade's part of `SettingsRecord` | A cluster of 0.5.0 may go straight to 0.7.0, perhaps after a trial of 0.6.0 on one node. Its settings are stored data. |
| The minute after a start in which `MergeHorizon` keeps what backups need | Its comment named only 0.5.0. But it also covers a backup's hold that could not be stored. We removed it first, and put it back after reading `BackupHolds`. |
| Passing over unknown fields and messages | Later releases need that to be upgraded one node at a time. |

## Compiling

[Lukewarm code](../ingest/lukewarm-code.md) lowered the compilers' thresholds once a node had work, by writing into HotSpot's own memory. That could break with any JDK. With ordinary flags the thresholds are fixed at the start, so they are either low or high throughout.

Five new nodes of `--memory 2g` had eight cores to themselves, on a machine whose other cores were overloaded. The time is until all of them say that they are ready. Variants ran in turn.

| Thresholds of the nodes; of the start-up cache's rehearsal | Runs | Start, s | A node's processor time, s |
|---|---|---|---|
| High and later lowered, as before; high | 8 | 8.1 to 9.6, median 8.8 | 5.5 to 6.8, median 6.3 |
| **Low; high** | 8 | 8.3 to 10.3, median 9.4 | 6.5 to 8.2, median 7.3 |
| Low; low | 3 | 8.9 to 9.6, beside 8.2 to 8.6 as before | 7.2 to 7.7, beside 5.6 to 6.2 |

One node on two cores took a median of 4.8 s in place of 4.3, in five runs each. **So a start takes about half a second longer, and a sixth more processor time.**
The finished build took 7.8 to 9.0 s in four runs, and 8.1 to 8.4 s when it was given the high thresholds.

A node optimises at once whatever the rehearsal has optimised, so a rehearsal with low thresholds doubles the cost. The launcher therefore rehearses with the flags of a small node.

We could not measure the gain again. `bench manual` took this much of the nodes' processor time for a window, in s:

| Round | As before | Low | High |
|---|---|---|---|
| 1 | 12.6 | 10.8 | 10.6 |
| 2 | 11.6 | 11.6 | 11.4 |
| 3, in which the machine was twice as slow | ran out of time | 19.4 | 23.5 |

Those runs last under a minute, and the noise is larger than any difference. The choice of low thresholds rests on the earlier entry's runs on a quieter machine, where compiling sooner took a tenth off a link's cost.
It also leaves a working node with the thresholds that it had before. If a long run on a quiet machine shows no gain, the high ones would give the half second back.

## Logic that was written twice

A search for six or more equal lines found 26 pairs in main code, and about 700 of the same shape. We looked at the 21 equal pairs that share the most, and at some shorter ones. The shapes that rank highest are lists of fields, options and constructors.

| Kind | Decision |
|---|---|
| The checksummed cursors of members and of links | Joined in `Cursors`. |
| Records that copy themselves with one component changed, as `Bookmark` and `Submission`; methods that only delegate | Left. They hold no logic. |
| A JSON reply as a record of the client and one of the server; the digest of a retracted id | Left. The client depends on no other module. |
| `Bisection` and `RowSearch` | Left. The components job may use only `api`, and a binary search does not belong in that. |
| Reading a sink's topic, in `bench` and `checker` | Left, since both are judges. |
