# What the coordinator costs at full size

All runs had 2 billion accounts on 200 one-core machines, unless they say otherwise. A busy machine of this kind leaves its JVM
under half a core: the tunnel and the host's agent take a quarter, and up to another quarter is stolen.

## Voters that also work

During a preload the five voters were the five busiest machines, at 78 to 100% against a median of 63%, and the status kept naming
node 0 as the one in a superstep. That start had also gone through four coordinators and seven plans.

From 40 nodes on, voters now own no partitions and get no copies. The next two starts took one plan each, and the preload went from
10 s to 7 or 8 s for 50 million links. It costs 2.5% of the machines at 200 nodes, and 12% at 40.

We expected ordinary windows to gain too, above all with a third fewer supersteps. They did not: 0.83 to 1.08 s, against 0.67 to 1.24 s
before, on other machines. One window's stamps showed 0.08 s to close, 0.5 s to commit, and 0.3 s from the commit to the client.

## Messages

That last part was the coordinator's queue. Every directive was answered by all 200 nodes, and each of a node's eight partitions
could cause another report as it was sealed. The client's request for the commit waited behind them.

| Change | |
|---|---|
| A node reports only news, unless the directive asks. | Rounds and the probe before a close ask. |
| A directive carries the last commit. | A summary of the latest window needs no call. |
| A round goes to 16 nodes at a time, over its whole length. | Reads no longer meet a burst of 400 messages four times a second. |

From commit to client then took 0.16 s in the one quiet window whose stamps we read. The median lag stayed near 0.9 s. A lookup's p99
fell from about 120 ms to about 90 ms, together with [a shorter path](../reads/read-latency.md). A tree for directives was not built.

## Ledgers that roll together

One hub window took 1.94 s. For 3.5 s around its close the coordinator had no idle time, and ZooKeeper's sync thread led its profile.
We took that for 1,600 ledgers reaching their size at once, since all partitions fill at one pace, and did not prove it. A journal's
first ledger now starts at a random fill. The next run had no quiet window over 1.22 s.

## A new coordinator

| Run | The coordinator killed 1 s before a close | Why |
|---|---|---|
| voters spared | 31.8 s | The successor, cold and without connections, gave up 16 healthy nodes after 2 s. It was then judged slow and resigned, and the next one gave up more. |
| nodes that it has not met yet are not given up, and a member without partitions is borne with for longer | 13.5 and 14.7 s | The window closed 12.8 and 14.0 s late, and was published 0.5 and 0.3 s after that. |

Sparing the voters had made the first row worse than before, because a voter that runs no loop has no connections. We had not seen that coming.

The second row was not recovery at all. A successor knew nothing of earlier outages, so it started the whole grace again, and every
second in which it was too busy to hear all nodes counted as a further outage. The control record now holds the time up to which ingest
had been undisturbed, and voters greet every node in turn, so their connections exist. The next run, which also had TLS and later
compilation, took 6.2 and 8.1 s. Its first successor stored its plan about a second after it took office, where that had taken 6.8 s.

## A node that returns

A returning node got its eight partitions in one plan, and took 26 s to restore them on its one core. Reads of those partitions failed for
that long. When 23 nodes returned at once, the median lookup of that window took 5.6 s. A return 11 s before a close would have cost 15 s of lag.

| Option | Why not |
|---|---|
| let the new owner read the journal before it takes over | A second, unfenced way to read a journal, and a catch-up step. It is the better end state. |
| admit nodes only just after a commit | Reads still fail for 26 s. |
| limit the bytes that a plan moves | The coordinator would have to learn each partition's size. |
| **move no more to one node in a plan than a failure would** | chosen: it needs no new knowledge, and bounds the wait by that of a failover |

The price is eight plans for each return at 200 nodes, and four at five. Under a constant backlog they come 30 s apart.

## 1,000 nodes on one-core voters

Twice the cluster never started. Opening 6,000 journals overloaded the voters, each client left a silent voter after a second, and the new
sessions kept all five busy: 183,000 connections to one of them in three minutes. Clients now double their waits from the second silence on.

The second attempt had a first form of that, which ignored refused sessions. It went through plans of 69, 404 and 723 nodes, and was still
not ready after three minutes. We then moved the voters to four-core machines, so the final form has not been tried on one core, and
[the manual](../../../docs/running.md#sizing) asks for four.

With those, the voters were up 13 s before the first worker. They took all 3,000 partitions, and 99 more plans followed as nodes trickled in. After
a real power cut, five nodes would have tried to restore everything. The first plan now waits for half of the nodes, and late ones join together.

## Exports that all start at once

195 exports of 11.6 million labels each, started in the same second, had not finished after two minutes. Nodes were dropped that were neither
down nor slow, so for complaints of unreachable peers. Their return blocked reads for longer than an export waits, and broken exports started
again on other nodes. Started over 40 s, each took 11 to 38 s and none failed, in two runs. Starting all at once was not tried again after returns became gradual.
