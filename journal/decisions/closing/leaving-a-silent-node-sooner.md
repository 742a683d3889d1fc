# Leaving a silent node sooner

## Problem

After a pause, [most of an answer's age](../client/leaving-a-stopped-node.md) was the coordinator's patience. Worse, a pause of 5 s counted as a late answer, and so raised the wait for the next one from 1.25 to 2 s, although no such wait would have outlasted it.

## Options

| Option | Against it |
|---|---|
| A shorter limit everywhere | Where windows are long, or wait for plain senders, a second gained is worth nothing, and a false alarm still moves partitions. |
| More heartbeats | They are most of an idle cluster's work. |
| Peers tell the coordinator what they have noticed | They know after 0.3 s, but only of nodes that they need, and cannot tell a broken link from a stopped node. |
| A short limit for nodes with a clean record, where freshness matters | Chosen. Only this was built. |

A node is *prompt* once it has run for 15 s, while neither it nor two others have been 250 ms late within a minute. It is given up when it is half a second late and has not answered a ping either. The same
goes for the coordinator, whose record must also have stood still. A busy machine makes nodes late, so it gets the old limits by itself.

Three waits came after that, and now end when the coordinator names the node: the voters' wait for their leader, a client's wait for its voter, and each call's look every 100 ms. They were not timed by themselves.

## Measured

`windlass bench fresh --faults pause`, with six nodes, 50,000 links a second and three pauses in 30 windows. The builds ran in turn on a 32-core machine of their own, and differ in much else. Every answer was exact, and no link late.

| | p99 until readable, s | Acknowledgement p99, s | Requests retried |
|---|---|---|---|
| `d2b52c689` | 5.69, 2.62, 2.64 | 3.06, 1.68, 1.64 | 2.8 to 6.6% |
| `b336a69bc` | 2.81, 2.19, 2.17 | 0.90, 0.73, 1.04 | 1.0 to 1.5% |

In the first run of each, the host was short of processor time. On four busy cores, six of six pauses led to a new plan within 0.53 to 0.93 s, with no false alarm in 90 s.

## What is left

A paused worker now costs 0.6 to 1.2 s, and a voter that probably led the others cost 2.1 s. In two of the three runs the p99 was that of the paused coordinator: its last verdict came 1.9 s after the pause. In the one such case whose logs
we have, the new plan came after 0.9 s, so a second is unexplained. The suspects each last that long: a 503's `Retry-After`, the client's leaving a live node, and a request that was already at the paused voter.

At `6ceb8baf`, three runs with six pauses each gave 2.23, 2.44 and 2.50 s. A single run of `0aa60f18` had given 1.54 s. The builds were not run in turn, so we do not know whether that was luck. In each of the three runs, two pauses
cost 1.2 to 1.8 s and the others under 0.9 s, so that second is still there.

## A wrong guess

`WriterTest` had failed on one fresh seed in four, and we looked for the cause in the cluster. But its simulated client waited 3 s at the paused node, and then chose that node again. It now leaves a stopped node as the
Java client does, and the test's limits are tighter.
