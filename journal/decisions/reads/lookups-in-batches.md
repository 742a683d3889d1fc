# Lookups in batches

## The problem

In 0.6.0 each lookup has its own futures, its own objects for each id, and on many nodes its own packets. On twelve nodes a lookup of four ids cost 190 µs at 20,000 a second, where Valkey Cluster with a pipelining client took 46, and 6.6 at 250,000. A prototype showed that sending together matters more than saving a hop: with a tick of 1 ms it took 35 and 3.5 on the same trees. Pointing every account at its root gained almost nothing.

## What was built

- **One read for many callers.** Lookups join an open batch, which is closed just before the node asks the voters for the latest window. So that question began after every caller did, which is what makes the answer current (`Gatherings`, `LookupBatches`).
- **Columns.** Ids walk as a `Party`, with no object for each. A table is opened once for all ids that a step has in its partition.
- **Ticks.** A node takes the ids of all batches together, at most once in 0.8 ms, and sends each peer one packet (`Ticks`, `Parcels`).
- **A batch does not fail as one.** A partition without a node fails only the lookups that need it (`LabelBatch`).
- [The Redis protocol](the-redis-protocol.md), so that clients can send together too.

## What it gained

[Performance](../../../docs/performance.md#lookups) has the runs. **The goals are not met yet.**

- **Batches alone gain little.** With one HTTP request for each lookup, the median fell from 86 to 77 µs, inside the range of 0.6.0, and no more were answered. A node's 200 connections bound its batches, and the request's own costs remain.
- **Pipelining on top of them gains most.** Twelve nodes answer 183,000 to 250,000 a second at 22 to 31 µs, which is 1.5 to 2.2 times Valkey's time on as many cores. Valkey took no writes, and its 14 µs on twelve cores are twice what it took on six.
- The question, the columns and the ticks were not timed one by one.

**The tail at 250,000 a second is not known.** The benchmark's client took 16 to 25 µs for a lookup and had four cores, so it was full in every step, and the waits of 0.5 to 3 s include its own queue. Whether the nodes were full too was not measured.

| Tick, one run each beside a cluster with 0.8 ms | µs | The cluster beside it |
|---|---|---|
| 1.3 ms | 27, 28, 29 | 28, 27, 28 |
| 2 ms | The run ended before its first step: a lookup was told to try again until its deadline. The cause was not found. | 23, 22, 22 |

## Where the time goes

A profile of one of five nodes on a crowded machine had 734 samples, of which 510 were on the network's thread and 39 on the thread of the Redis protocol.

| On the network's thread | Samples |
|---|--:|
| Receiving | 150 |
| The tables: 65 are cache misses in finding an id, and 35 are opening a table | 140 |
| Sending | 110 |
| The walker | 80 |

So the protocol is cheap, and half of that thread's time is packets between nodes.

## Next

1. Give the benchmark's client eight cores or more, or make it cheaper, and time the tail.
2. Find why the run with 2 ms ticks ended. Suspect first that walks which wait in a busy node's queue are taken for lost.
3. Keep totals at the members of small rings. In the prototype that left one hop for 99.9% of lookups.
4. A killed node gives a p99 of 63 to 134 ms, and one that wakes from a pause 139, against a goal of 50. No lookup failed. 0.5.0 had 16 to 36 ms for a kill, but with one id by HTTP: run both in turn, to see whether batches made this worse.

[The next entry](the-asker-walks.md) has what came of these.
