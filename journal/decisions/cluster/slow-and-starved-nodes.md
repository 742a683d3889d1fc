# Slow nodes, starved clusters and stuck requests

The figures are simulated unless they say otherwise.

## A node that is slow but answers

This detector has since been [replaced](finding-slow-nodes.md).

With the 60 s limit on progress restored for a node slowed for good, 40 of 3,000 seeds failed. With the rule below, none.

| Sign considered | Why not |
|---|---|
| The delay of heartbeats | They are built to get through a busy node. |
| Who is waited for at barriers | It blames the owner of a heavy partition. In many failing seeds no loop ran at all: the slow node delayed input, which held windows open. |
| Time for each message, against the peers' | A job may spend any time on one message. A dropped node has no messages, so it could only be tested by letting it in again. |
| **Time for a fixed piece of work** | Chosen. It knows nothing of the job, and goes on while the node is out. |

I built only the last. The work is a CRC of 64 MiB on a thread of its own, every 2 s. It misses a slow disk or network, and
I have not tried it on a real throttled machine.

My first version passed the 3,000 seeds and still let slow nodes back in, which only the scenario showed. It judged once
a round, so a node counted as fast for a new coordinator, and again after every moment of silence.

Slowness at first counted only while windows waited. One seed in 10,000 then had a slow owner in an idle cluster. Its read of a
window's input from many small ledgers outlasted every call, and it was never dropped. Opening ledgers ahead would at best have
halved that time. So a node now reports whether it is answering a read, and that counts like a waiting window.

## Requests stuck in a silent node

At a grace of 1 s, a request in a paused node was retried after its window had closed. I first meant to hold windows until
a fixed time after the node fell silent. But clients go on calling it after that, so the time that matters is the
window's end. While a node is silent, the grace is now at least 5 s, which is the default.

| Worst lag over 30 windows, 5 nodes | Before | After |
|---|---|---|
| grace 5 s, kills | 8.2 s | 8.2 s |
| grace 5 s, pauses | 8.5 s | 8.5 s |
| grace 1 s, kills | 4.4 s | 8.5 s |
| grace 1 s, pauses | a late record | 8.5 s |

`FailoverTest` has its original case again, in which a client retries on a random node. It passes, but with some luck: that
client may pick the paused node twice and lose 6 s. With 5 nodes and pauses, 12 of 15 other seeds passed. Covering it would
add lag at the default grace, so the guarantee asks for a retry on another node.

## Every node starved

On overloaded one-core VMs, pauses of 2 to 4 s gave 20 plans in 40 s. `StarvationTest` pauses every node that long, about
every 13 s, for 180 s.

| Nodes, clock | Plans before | Plans after | Windows before | Windows after |
|---|---|---|---|---|
| 5, manual | 61 | 1 | 24 | 24 |
| 5, wall | 34 | 1 | 184 | 156 |
| 20, manual | 80 | 0 | 10 | 20 |
| 20, wall | 101 | 1 | 73 | 136 |

One node that returns at once is no sign, since that is just what a real pause looks like. So it takes three. At first the
5-node run still made 10 plans: coordinators were paused too, and each took its evidence with it. Counting the
coordinator's own pauses gave 9, and a longer memory and the returning predecessor 7. Handing the evidence on in directives gave 1.

The wait for a takeover is stretched, but not the lease itself, nor the 4.5 s after which a minority stops acknowledging.
So while one metadata write takes over 1.5 s, reads get 503.

### Other seeds

The test allows two plans after 20 s of learning. With five nodes, both clocks and 120 other seeds, 0.2.0 exceeds that in 15 of 240 runs.
With standbys and quicker takeovers it was 15 of the first 120 runs, against 8. We found two causes.

After an outage of the metadata store, a coordinator that answered no ping got only 200 ms to write, even in a starved cluster. That
time now grows with the patience, which left 10 of those 120 runs, and 25 of 240.

The rest is mostly the price of handovers. A node that returns takes two plans, one to join and one to be handed its partitions. These
are the totals of 240 runs, from 20 s to 70 s:

| Plans | 0.2.0 | Now |
|---|---|---|
| with fewer members | 34 | 46 |
| with more members | 90 | 110 |
| with as many as before | 24 | 157 |

Loading a node's partitions before it joins would make one plan of the two. Not built. Putting handovers off while the cluster is starved would
leave nodes idle just when their cores are needed.

## 16 real nodes on two cores

These ran on two cores of a machine at a load of 100 to 280, so they got about one. With and without the changes above,
few plans were made: the time went into starting the JVMs, and into ZooKeeper leaders giving way to each other. I guessed
that requests which time out and are sent again kept the voters busy, and stretched those time-outs with the answer time.
It showed no gain, so I left it out. One run of each, stopped after 300 s:

| Build | Windows published, of 7 |
|---|---|
| before | 3 |
| with patience and stretched metadata time-outs | 2 |
| the same, with `-XX:TieredStopAtLevel=1` | 5 |

No run finished, and none was made on two idle cores.
