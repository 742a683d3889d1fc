# What a small lookup costs

**Problem.** One id cost 75 µs under load, where the floor is 13: a read and a write for the client, and a share of one hop. Jetty alone cost 21. Worse, those figures came from five
hot nodes, whose messages share packets. At 1,250 requests a second on each of 15 nodes, four ids cost 1,000 µs, because each of about 20 messages was a system call and a wake-up.
And half of all ids ended at one node, the giant's root.

## Changes

| Change | What it does |
|---|---|
| Parcels | Rows for the same node share a message. A request has one entry, one reservation and at worst one fiber, in place of one for each id. |
| Shortcuts | A node remembers for one window where a frequent row ends. |
| The quick way | A plain request is read from the connection before Jetty sees it, and its reply is written by the thread that has the answer. |
| Paced rounds and [relays](latest-window-through-relays.md) | Fewer messages for the latest window. |
| Naps | Under a crowd of lookups, a network thread polls every 0.3 ms and nobody has to wake it. |
| One check for the disk | Each step asked every table whether the window is in memory: 6% of a node's samples, and a third of the step. It would have grown with the kept windows. |

### The root

The cache is in the engine, keyed by window, query and row. A window never changes, so splits need no thought, and any job's brief query gets it. The walking row had carried the
account's own address, which made all rows different. Lookups now leave that out.

My first plan had the root's holder teach those who ask often. At each new window it would get half a million rows a second until all had learnt. So the asker counts instead, makes one
walk, and parks the other rows behind it. The test then showed the root still sending 1,530 frames where others sent 700: walks that made shortcuts for busy *accounts* went all the way.
With those using finished shortcuts too, it sends 700.

### The quick way

| Option | Verdict |
|---|---|
| HTTP on the engine's Netty threads | Saves one hand-over, but means a second server with its own TLS and limits. Naps remove that wake-up anyway. |
| A connection of ours that turns into Jetty's at the first other request | Pooled connections would all end up slow. |
| Accept only headers that equal the last request's bytes | No second parser, but every trace id defeats it. |
| **Look at the buffer with Jetty's own parser, and hand anything unusual on** | Chosen. Parsing is 3% of a node's samples. |

Two surprises. Jetty treats bytes that it has not read itself as a read of nothing, so after a malformed request it read on, met the client's end and dropped the 400.
`ProtocolTest` found that. And the connection's plain `fillInterested` is not what Jetty itself calls, so the quick way brings a non-blocking callback of its own.
`QuickWayTest` compares both ways on odd requests, and found that they differed for `/..`.

### Each by itself, at the target's rate for a node

Fifteen nodes of two processors each on 32 cores of an AMD EPYC, 18,750 lookups of four ids a second, one run each:

| | µs of the nodes' CPU for a request | p50, ms |
|---|---:|---:|
| Before, `104e3791` | 1,002 | 9.7 |
| Parcels, shortcuts and the quick way, `451c1d27` | 837 | 8.0 |
| and naps | 668 | 3.6 |
| and rounds 2 ms apart, without naps | 717 | 4.7 |
| and both | 646 | 8.2 |
| and relays too | 583 | 4.6 |

The first three were not timed apart. These runs had two faults, which I saw only afterwards. The benchmark's one client thread took 42 µs a request, so it was nearly
saturated itself, and its queue was the tail. It now has several. And the nodes were 30 s old: a method is optimised after 60,000 calls, which is 48 s at this rate.

## Measured

With `bench lookups --plain --preload 5000000 --links 20000 --window 1s` on the same kind of machine, every answer checked. The two releases ran side by side, each with
five nodes on eight cores and its client on eight more, and then changed places.

| Five nodes | 0.4.0 | Now | Goal |
|---|---|---|---|
| One id, flat out: µs each | 101, 85 | 65, 58 | a third |
| Answered a second, of 100,000 | 57,000; 68,000 | 88,000; 99,000 | all |
| One id at 50,000 a second: µs each | 126, 119 | 100, 99 | |
| Its p99, ms | 907, 542 | 17, 16 | 10 at twice the rate |
| Four ids, flat out, one run: µs each | 1,243 | 80 | twice one id |
| Answered a second | 5,200 | 75,000 | |

| Four ids, one run | |
|---|---|
| 15 warm nodes at 1,250 a second each, two steps | 346 and 334 µs; p99 11.3 and 9.2 ms |
| The same nodes at 100,000 a second, the last two of six steps | 148 and 141 µs; p99 37 and 25 ms. Earlier steps had 270 to 1,365. |
| `bench whole`, six nodes, 7,500 a second beside 1,000 removals a second: p99 calm, with a pause, with a kill | 8.8, 12.1 and 11.9 ms |

So a third is missed: one id costs two thirds. The floor on that machine is far above 13 µs, since the client spends 35 to 49 on little more than its write and its read.
In a profile of three hot nodes elsewhere, the reply's write was 17% of the samples, the tables 17% before the check for the disk was mended, and the read 4%.

At the target's rate lookups take 0.42 of a node's two cores. On 200 machines fewer rows will share a message or stay local, so expect more.

These runs had every network thread nap. Five nodes with four threads each then wake up to 60,000 times a second with little to do, which may be part of the 100 µs at
half the rate. A thread now leaves off after three naps in vain. The figures above are from before that.

`windlass lookup` takes 7.2, 6.5 and 6.5 s for a million text ids in 20 windows, with three nodes and the command on eight cores. It sorts each block by time and
makes four calls at once. One call after another had taken 31 s on four cores. Many more windows were not timed.

## The tail through a failure

A late walk became calls after 40 ms, and a call gave way after 80 more. Now a row that is 10 ms late goes to both holders at each step. Sending it to "the other holder" would
not do, since the silent node may be the standby of one step and the owner of the next. In the simulation no lookup takes 50 ms when a worker, the coordinator or the
metadata's leader crashes, loses power, pauses or is cut off.

## Not built

- **One message that carries all four ids from node to node.** On 200 nodes I count 6.6 messages in place of 9.6, for twice the hops in a row. It is the next thing to try.
- **Connections that carry both directions.** Each frame now causes a bare acknowledgement.
- **Dropping merged rings from the index of sizes.** Relisting the live ones would make the loop read every dead entry, to speed up a rare query. Dropping only those at a list's
  head would pass the known case and mend nothing else. The ranking still walks them, at about 30 ns each.
