# Finding a slow node by what its peers see

This replaces the detector of [slow and starved nodes](slow-and-starved-nodes.md), which timed a fixed computation and nothing else.

## The problem

A node with a narrow link, late packets or a slow disk passed that test, and so did a process that ran an eighth of the time: its timer fired as
it woke up, and the computation fitted into the time it then had. Such a node cost more than a dead one. On the local cluster described below, 300 ms of
delay on one node left windows 10 to 13 s behind for as long as it lasted. A link of 3 Mbit/s left them 14 to 19 s behind, with
acknowledgements of 13 s.

## What to measure

| Option | |
|---|---|
| The time of real appends and calls | It is what clients suffer, but under load all queueing gathers at the busiest node, which then looks ten times slower than the rest. A node without work has no such times either, so it could not prove itself. |
| The coordinator's own round trips | Free, but there is one observer, and a slow coordinator finds everyone else slow. |
| A write to the node's bookie | It passes seven threads and the journal's queue, so it has the first option's fault. |
| **A probe from four peers, answered after a sync of a file of its own** | Chosen. It takes the network, the process and the device, and no queue of the engine. |

I built only the last. The fixed computation stayed, because a network thread is prompt even on a processor that is twenty times too slow.
It now counts the wait for its timer, and its clock is read outside the fibers' turn. Before, a restore that held the turn looked like a slow processor.

With five nodes saturating four cores while they compiled, delays were 15 to 50 ms, and the worst was at most about twice the median.
At rest they were 3 to 8 ms. The four harms gave 200 to 950 ms. The limit began as the larger of 60 ms and four times the typical
delay. With three of five disks slow, that dropped the one with most copies in 2 of 39 simulated runs, so it became 50 ms plus five times.
That still drops it in about 1 of 200 runs, at the cost of one plan. Its queue is then really five times as long as the typical one. A rule that blames no disk while most
are slow would end that, but it would also spare a dying disk in any busy cluster, so I did not build it.

The typical delay is the median of each node's *recent worst*, not of the present values. In a cluster whose nodes stall in turn, most are
quick at any one moment. A node that has been found slow is left out of that memory. Before, slow nodes that came one after another raised the
limit, and in 10 of 200 runs the next was not found within 10 s.

## When to act

I first required an unbroken run of bad rounds. A coordinator that was cut off for 1.2 s in every 4.2 s broke that run now and then (2 of 39 runs), so there is now a
score that also falls. That made the coordinator's own count of cut-offs needless.

The 5 s are what it takes to tell slowness from one pause of 2 s, which stays in a watcher's four samples for about 4 s. Counting probes
that are still unanswered was meant to save most of a second at the start. A coordinator that ran an eighth of the time took 16 s at first, because it
counted rounds, and made one for each time that it woke.

## What it takes to come back

A narrow link is quick once it is idle, which is how a node came and went ten times in two minutes. Large probes all the time would cost each node 2 Mbit/s. One large
burst would block the slow link for over a second, and the node would seem silent. So the trial is sixteen probes of 64 KiB in a row, compared
with a healthy node's. A saturated link often shows as silence before its score is up, so every dropped process takes the trial.

## Moving the ledgers

Refusing connections to the slow bookie would have moved all writers with no new code. But a ledger on that node and a dead one could then not be
sealed. So each writer calls BookKeeper's own handler for a failed bookie, by reflection, and the slow node can still be read.

## Figures

Five nodes of 1.5 GB and their clients share four cores. Each node is in a network namespace, with 40,000 links a second, 2 s windows and a
grace of 5 s. The link is limited by `tbf` with a queue of 400 ms. The delay is added by a relay between two taps, and the disk is a preloaded library
that makes the process's syncs take 100 ms each, in turn. That disk has no limit on bytes. Each row is one run with 40 s of harm, and all answers were checked.
Times are from 10 s after the harm began, at the other four nodes. Without harm, the p99s were 35 to 63 ms and 16 to 54 ms, and lag 0.03 s.

| Harm | On | Found after | Acknowledgement p99 | Lookup p99 | Lag: median, worst | Worst without the wait for retries |
|---|---|---|---|---|---|---|
| 300 ms of delay | a worker | 6 s | 47 ms | 29 ms | 0.33, 0.76 s | 0.74 s |
| | the coordinator | 6 s | 38 | 22 | 0.33, 1.3 | 1.3 |
| | ZooKeeper's leader | 6 s | 41 | 22 | 0.33, 1.7 | 1.7 |
| an eighth of the time | a worker | 7 s | 29 | 18 | 1.1, 1.5 | 0.55 |
| | the coordinator | 8 s | 44 | 24 | 1.5, 3.7 | 3.7 |
| | ZooKeeper's leader | 6 s | 38 | 20 | 1.3, 1.3 | 0.78 |
| 10 syncs a second | a worker | 6 s | 43 | 21 | 0.03, 0.47 | 0.44 |
| | the coordinator | 6 s | 43 | 26 | 0.03, 0.05 | 0.04 |
| | ZooKeeper's leader | 6 s | 30 | 19 | 0.03, 1.3 | 1.3 |
| 3 Mbit/s | a worker | 6 s | 29 | 14 | 0.02, 0.21 | 0.18 |
| | the coordinator | 7 s | 48 | 31 | 0.03, 3.0 | 3.0 |
| | ZooKeeper's leader | 8 s | 70 | 40 | 0.16, 3.8 | 3.3 |

An earlier run with a narrow link on a worker had a median lag of 0.5 s and a worst of 2.5 s: the link took 15 s to drain what was queued for it.

Two things keep lag above half a second. Every close waits for the slow node to confirm that it holds no request, since a client that ignores `/health` is
still owed its window. And an outage is given back to every window whose grace it interrupted, so a failover at 7 s delays the windows that fall due until 12 s. I take that to
be the cause of the worst figures, from the simulation's logs; I did not trace it in these runs.

Those runs still had BookKeeper's journal. With one file for each ledger, on loopback, the slow disk on a worker was again found after 6.7 s. From 10 s on
the p99s were 64 and 27 ms, and the worst lag 0.31 s. The probe has a file of its own on the same disk, so it does not depend on how ledgers are stored.

The same five nodes loaded 43 million accounts as fast as they could, with hubs and a burst, and 62% of requests refused. They were then killed and
started with two nodes' local copies deleted. No node was found slow.

## Keeping the plan

A new coordinator made a new plan because it could not know which batch its predecessor had begun. The owners now report that batch, and keep
their results until they hear that those are stored. One case still needs a plan: the owners have gone on from a pass that was never stored.

That alone would not have helped a large cluster, where the dead coordinator is a member without partitions. So such members now come and go
within a plan. It also makes a node's return one plan instead of two.

## Learning of starvation

`StarvationTest` failed on 15 of 240 fresh seeds. In every failure that I read, the cluster had not yet learned that it was starved when
the test began to count plans.

| Change | Failures with five nodes |
|---|---|
| A return costs one plan | 8 of 120 |
| The third silence is waited for while it lasts, and not only once it has ended | 11 of 800 |
| Each node reports its own stalls | 0 of 800 |

I had expected the first to be enough. But when three of five nodes stall, the metadata store is out, the coordinator makes no rounds, and it
misses just the silences that matter. The 800 runs ended once the plans had been counted. The whole test, with 5 and 20 nodes, then passed 200 of 200.
