# Why more nodes load no faster

25 two-core machines loaded 3.2 million links a second. 1,000 nodes on 500 cores loaded 1.9 million, at 29% of their processors. This entry looks for the reason on one machine. **No larger cluster was run again,** so it is not shown that four times the machines now load faster.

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

To load a large cluster quickly, use windows of at least 500,000 links for each node.
