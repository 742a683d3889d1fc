# Reads that do not wait for a failover

## The problem

A read asked the coordinator for the latest window and each partition's owner for its rows. So it waited for whichever of them had failed, although a standby
had the same rows in memory. At full size the longest lookup around a crash was 1.6 s, against a target of 0.25 s.

The promise that the latest window never goes back also rested on the coordinator's lease of 1.5 s. A suspended virtual machine could break it, and every new
coordinator had to wait the lease out before it published ([one-model-of-health.md](../cluster/one-model-of-health.md)).

## The latest window

Only the last option was built, so this table is an argument and not a measurement.

| Option | Verdict |
|---|---|
| Each node answers from what it has heard | Reads go back. The [simulation](../testing/simulation.md) catches that fault in 101 runs. |
| A lease for each node | A commit would wait for the lease of every node that has fallen silent, and the promise would still rest on clocks. |
| Read the control record from the metadata store | A current read there costs a write, and stops whenever the store elects a leader. |
| Ask a majority of the voters, and tell them what the asker knows | Chosen. It is the register of Attiya, Bar-Noy and Dolev. It needs no leader and no clock, and a dead voter costs no time. |

Voters keep what they know in memory, because syncing it would put a disk into every first read of a window. That is safe since all they can know comes from the
control record. One that starts, on whatever disk, is silent until it has made a current read of that record.

A majority of three voters need not meet a majority of five, so a cluster that grows passes through a joint quorum, as in Raft. `LatestReadTest` sets up both cases.

## Which copy may answer

A copy answers for a window in three cases: it has settled the window as published, it was restored as the owner up to that window, or it was the owner in an epoch
by which the window was published. The last needs no news of the commit, since nothing is committed in an epoch without every owner. None of the three can become
false, because no roll-back goes behind a published window. So the check and the query need not be one atomic step.

A standby used to ask its owner once a second where the journal ends. An owner that died just after its last report then took the new window with it. Now the owner
tells its standby before it reports the pass.

## Measured

Four nodes, each pinned to one core of a shared AMD EPYC virtual machine whose other cores were overloaded. The client shared a core with node 3 and called only node 1:
`bench wall --url NODE_1 --preload 3000000 --links 300000 --windows 12 --analysts 300`. A worker and later the coordinator were killed half a second before a close,
and started again about 4 s later. The two builds took turns, and every answer was exact.

| Longest lookup in ms, runs 1, 2, 3 | Before (`d7ed311`) | After |
|---|---|---|
| a worker is killed | 440, 434, 527 | 83, 74, 83 |
| the 18 s in which it returns | 59, 64, 102 | 81, 101, 63 |
| the coordinator is killed | 622, 406, 696 | 146, 161, 75 |
| the 24 s in which it returns | 103, 586, 92 | 554, 272, 351 |
| before any fault | 89, 162, 58 | 55, 448, 82 |

Kills meet the target. The coordinator's return misses it in all three runs, and we have not found why. The worst lookup came in a different window each time, and one
run had 448 ms without any fault, so the machine may be part of it. A likely cause is that the returned node is asked as soon as it has a partition. It answers pings
while its code is not yet compiled, so readers take it for busy and wait. Nothing here was run at full size.

## Readers who kept 200 nodes down

The first start of all nodes on 200 one-core machines, under 300 lookups a second, had published nothing after 210 s. It had had seven coordinators by then.
All five voters were out of CPU, also those that neither coordinated nor led the metadata. One of them had received 327,000 segments on the engine's port
in three minutes. We paused the client, and the cluster was ready 11 s later.

We had bounded a voter at 20,000 questions a second, a figure from loopback. These machines manage about a tenth of that. Refused readers come back at
once, so every node always had a round open, and it asked again every 40 ms when answers were late. That is up to 5,000 questions a second, and they
are sent just because the voters are behind. Our first guess, that the rule for slow nodes was deposing coordinators, fitted the log, but did not explain the load on voters without a role.

| Option | Verdict |
|---|---|
| A lower bound at all times | It would add its pause to every busy node's lookups. |
| Rest in proportion to the last round's time | By our reckoning it settles with a short queue, but with the voters still saturated. |
| 500 questions a second, only after a late round or without a coordinator | Built. |

With it, the same start under the same rates published after 130 s, in one run. Without any load it took 83 s, so the voters are still the limit, and
the coordinator still changed. The pause of the client also stopped ingest, so we have not shown that readers were the only cause.

The price is that one late round delays a node's next lookup by up to 2 ms for each node of the cluster. A reader pointed out that the pause counts from
the last repeat of a question, so voters that are steadily 60 ms away get a round every 100 ms at 25 nodes. Neither is measured.
