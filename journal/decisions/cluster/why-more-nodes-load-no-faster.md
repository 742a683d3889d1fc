# Why more nodes load no faster

25 two-core machines loaded 3.2 million links a second. 1,000 nodes on 500 cores loaded 1.9 million, at 29% of their processors. This entry looks for the reason on one machine. **The problem is not solved:** at `37775c6c`, 50 two-core machines loaded 3.7 million links a second, though shuffled and with the link store. The causes below were not tested at that size.

## The work for a link does not grow

That load gave each node 720,000 links in all. We gave 5 and 20 local nodes about as many each, in windows of 50,000 links a node and requests of 4,000. All shared four busy cores. The figures are ns a link, from one run each.

| | 0.4.0, 5 nodes | `b39aa942`, 5 nodes | `b39aa942`, 20 nodes |
|---|---|---|---|
| The loop | 1,900 | 1,560 | 1,790 |
| HTTP and the input log | 1,200 | 1,130 | 1,390 |
| Compiling | 7,710 | 6,620 | 13,560 |
| Messages, ledgers and state journals | 5,250 | 4,200 | 17,310 |
| Voters, catalog, coordination and collecting | 4,950 | 2,960 | 20,710 |
| All | 21,790 | 17,000 | 55,960 |

The 20 nodes took 13 times as long for four times the links, so they paid that much longer for just running.

## Three causes

1. **No JVM ever got warm.** A node's first 700,000 links cost 12 to 15 s of processor time, and the same again later costs under 3 s. The 1,000 nodes spent about 55 s each on the whole load, of which being idle explains 18. On 25 machines each node had 80 million links.
   More nodes divide the links, and multiply the [compiling](../loop/compiling-less.md).
2. **The windows did not grow with the cluster.** A window of 50 million links is 2 million for each of 25 nodes, and 50,000 for each of 1,000. That is a tenth of a second of work, around which come 60 hops that each wait for the slowest of 1,000 nodes, and 3,000 journals.
   One machine there lost 45% of its time to its host. Hence the idle cores.
3. **Parcels get tiny.** A node's 50,000 messages go to 3,000 partitions. Each relay decoded, filed and encoded every parcel, and the receiver looked up 16 keys at a time.

## Relays

We had expected the third to be the main cause. It is the smallest. A program without sockets passed one superstep's messages through the grid, with the real mail and codec:

| Nodes | ns a message, before | Gathered at each node | Parcels delivered for 1,000 messages, before | Gathered |
|---|---|---|---|---|
| 5 | 4 | 4 | 0.8 | 0.8 |
| 100 | 32 | 29 | 16 | 4.0 |
| 400 | 70 | 57 | 40 | 6.4 |
| 1,000 | 116 | 76 | 63 | 2.3 |

A link is about four messages, so relaying took 0.5 of the 76 µs that a link cost on 1,000 nodes. `Mail` now appends a small batch to the last one for its partition and channel. Opaque bundles for each node would save the decoding too, but would leave each receiver 1,000 small batches, so they were not built.

## What should come next

On those 50 machines a superstep took about 110 ms, whatever it held. A window's 12 to 18 so took longer than a window of one second, and the backlog grew. The [first](../loop/a-backlog-in-one-loop.md) and [second](../loop/a-window-in-six-supersteps.md) were built later.

1. **Let a backlog's windows share one loop.** The loop finds the earliest links that join, so one pass over several windows gives every window's hooks: each belongs to the window of its time. Only attaching must go window by window, since it sets parents, sizes and labels.
   If one solver has all edges, it can work out each window's result at once, and each partition then writes one version for each window. A retraction that takes effect has to end such a batch.
2. **Send more edges straight to the solver.** It takes 16,384, at under a microsecond each by estimate. Where a superstep costs 110 ms, ten times as many would be cheaper than one more round of hooking. The bound could follow the measured time of a barrier.
3. **Exchange directly on some dozens of nodes.** From 40 on there are two hops, and each waits for the slowest node.
4. **Load in larger windows,** of 500,000 links for each node, so that a pass is full.

## Where it stands in 0.5.0

**The goal was missed.** Four times the machines should load three times as fast, and 200 [loaded](../testing/one-benchmark-for-the-target.md#two-hundred-machines) 1.9 times as fast as 50. The floor is 4. Each of the 200 had under a million links, so the first cause above
accounts for about a quarter of its 32 s even if both cores were used. No warm load has run on 200.

With [all nodes' loops on one thread](../loop/the-solver-on-200-nodes.md) and 25,000 links for each, a node's own work grows like this:

| | 50 nodes | 200 nodes |
|---|---|---|
| Supersteps, and hops in each | 16 or 17; 2 | 17 or 18; 3 |
| The job, ms | 23 to 33 | 32 to 37 |
| Encoding and relaying, ms | 11 to 15 | 30 to 39 |
| MB received | 7.6 | 11.5 |

That is 1.5 to 1.8 times as much, mostly for the third hop. So at that size the loop alone would gain only 2.2 to 2.7 times.

Fifty machines loaded 2.5 billion accounts at 4.4 million links a second, and were under two thirds busy. In profiles of three, the job had 35% of the node's time, the network's thread 12%, the link store's merges 11%, the bookie 9% and collecting 7%. The tunnels took nearly as much as
the node. We infer that the idle time is each superstep's wait for the slowest machine.
