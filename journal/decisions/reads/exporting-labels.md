# Exporting labels at scale

## Problem

200 exports of 11 million labels each, on 200 one-core nodes with 1,600 partitions, had not finished after four minutes
([large-clusters.md](../cluster/large-clusters.md)). We blamed pages of 32,768 rows that each ask every node. Reading the code showed worse:

- A part was a slice of *every* partition, and an export read four sub-parts at once. So a page was 1/800 of a partition, about
  1,700 rows, and an export had 6,400 of them. Each page climbed to its roots alone, with a round of up to 200 calls for each level.
- Every `bench export --share` began with the first URL. All 200 went to node 0, and moved on only when its lane was full.

## Options

The numbers in this table are estimates, from 0.4 ms of CPU for a call and its answer.

| Option | Calls for one node's part | Why not |
|---|---|---|
| as it was | millions | |
| whole partitions, with pages of 32,768 that climb alone | 340 pages × 4 levels × 200: 110 s | |
| batches of 524,288 that climb alone | 22 × 5 × 200: 9 s | The deep levels cost full rounds for few rows. |
| **rounds that are always full** | about 45 × 200: 4 s | chosen |
| a loop that writes each account's label | none | It needs memory for each account, and takes the windows' turn. |

A round asks about the distinct addresses of all rows in hand. Rows that reached a root leave, the others move up one level, and new
rows take the free places. The giant's root is asked about once in a round, and nothing is kept between rounds. A round has 256 rows
for each partition, so small clusters keep their hash table in the cache.

Parts are whole partitions where the numbers allow it, dealt out in turn as the first plan deals them to nodes. A part cannot follow
the current plan, since a retry on another node, after a failover, must give the same rows. Once partitions have moved, some pages
cross the network, which costs time only.

## Measured

Five nodes on eight cores of a busy shared machine. Nothing here was run on 200 machines.

| | |
|---|---|
| 1,600 partitions, 52 million accounts, five parts at once, checksum exact | 8.5 and 8.2 s; 0.64 and 0.52 µs of node CPU a row, and 0.34 in the client |
| 40 partitions, 100 million accounts, one stream into `curl`, no ingest | 16.2, 10.0 and 10.9 s |
| the same into `windlass labels`, through a pipe | 17.4 s |

A larger buffer in the JDK's HTTP client changed nothing. One run took 5 s, which we first believed. It had half the CPU time of the others and
began as the cluster went to the wall clock, so it was most likely cut when its window expired, and `curl -s` did not say so.

## Giving way

A node knows from its directives whether a loop runs. Before each round an export waits for the loop to end, for at most three
times its last round. At first it gave way to every pass. With six-second windows, early passes run much of the time, and an export under
ingest made 3.2 and 3.4 million rows a second. In a profile of that run, the one thread that spelled out the numbers had over half as many samples as the
four that fetched them. Now those four spell their own pages, and on the wall clock an early pass has the right of way only in the last eighth
of a window's length before the close.

Three runs of `bench reads` then gave 4.0, 4.1 and 3.8 million rows a second by HTTP, 3.9, 4.1 and 4.1 through the Java client, and 5.5,
5.5 and 4.3 through the command line. Their heaps were pre-touched and the machine was busier, so that is no clean comparison. The target
of 5 million is missed.

## On a quiet machine

The three runs of [read-latency.md](read-latency.md), under ingest, with every row checked:

| In the order run | Rows | Million rows a second |
|---|---|---|
| HTTP | 107 million | 3.3, 3.5, 3.4 |
| Java client | 120 million | 4.7, 4.5, 4.6 |
| command line | 134 to 136 million | 6.1, 6.9, 6.6 |

We had blamed the busy machine, and were wrong: the first two still miss the target. All three call the same endpoint, so the nodes can
give more than 5 million. Two explanations are open. The slowest export is also the nodes' first, and the command line receives and parses in
two processes where the others use one. Running them in another order would tell these apart.

The windows that we sampled during exports were published at most 40 ms after they were due.

## On four cores, with bounded memory

Three nodes and `curl` shared four cores, with 7 million accounts and no ingest. Two clusters took turns six times, and the first turn is left out as a warm-up. Their
sorted exports were the same.

| Million rows a second | `d7ed311` | With one account for the heap, and reads from any copy |
|---|---|---|
| `--memory 2g` | 6.5 to 8.0 | 4.9 to 5.5 |
| `--memory 4g` | 7.6 to 8.7 | 6.9 to 7.9 |

Small nodes have lost a quarter. The likely cause is that an export now reads only as many streams at once as would fit four times into the exports' share of the heap.
The target of 10 million is missed by both. In a profile of the node that was called, climbing to the roots and the queries each took about a fifth, spelling numbers
17% and sending 9%, so no single change would close the gap.

## Small pages paid for their waiting

Beside a loop, an export paused seven times as long as each fetch had taken. On saturated cores a fetch mostly waits, and a window's merges come in many small pages. So with loops back to back, 2,000 merges took 6 to 10 s in place of 0.35,
and a Kafka sink wrote 126 of 840 windows. We found that cause by reading. A pause is now also at most 7 µs for each row asked or fetched. That run was not repeated for this entry.
