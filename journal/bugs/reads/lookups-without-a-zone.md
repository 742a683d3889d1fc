# Lookups took seconds while a zone was away

**Seen.** In three runs on 50 two-core machines, at 16,000 lookups a second, p99 was 4.6, 11.5 and 13.7 s in the phase with a killed zone. Of the lookups that were due, 13, 38 and 45% were never sent.

**The first guess was wrong.** The zone's machines died over one second and cost twelve plans, so I suspected partitions without a copy that could answer. `LookupsThroughPlansTest` does the same to 48 simulated nodes.
No lookup was refused, and the longest took 22 to 50 ms, whether the zone was killed or paused. But the simulation's processors never run out.

## The benchmark's client

Each client had 300 connections for 4,000 lookups a second, and each lookup holds one. That is enough for a mean of 75 ms, and without a zone's connections for 51.

| Run | Median in the phase before, ms | Answered a second in the zone's phase | Never sent |
|---|---:|---:|---:|
| 64 million accounts | 40 | 3,450 | 13% |
| The same on slower hosts | 99 | 2,440 | 38% |
| 2.5 billion | 85 | 2,170 | 45% |

In the last run the zone was away for nearly the whole phase, so 204 connections answered those 2,170: each lookup held one for at most 94 ms on average. The seconds were spent in the client's queue. Two runs were at that limit before the fault.
A refused lookup also tended to go to another node that was starting, since only those had idle connections.

The client now opens further connections while lookups wait (`38908c827`). On six local nodes and three busy cores, at 1,200 lookups a second, one run each:

| Connections | p99 when calm | With a zone killed | Never sent |
|---|---|---|---|
| 12 | 4.2 s | 3.8 s | 11 and 13% |
| 300, and more as needed | 0.33 s | 0.26 s, and at most 1.4 s | none |

That shows the symptom, but not the zone as its trigger: I had meant twelve to be enough when calm.

## The nodes made it worse

A lookup is repeated after four times the usual time, with each id by itself to both its holders. That estimate rose by at most 2 ms in 256 lookups, which is 2.5 ms a second at a machine's rate. So a cluster that became slow for
all repeated everything, just when it was short of processor time. And a round for the latest window asked a second relay after a fixed 10 ms, which on those machines was about one hop.

`LookupMessagesTest` makes each of 25 nodes' messages take 8 ms from one moment on. These are the messages for a lookup in each second after that:

| | 1 | 2 | 3 | 4 | 5 | 6 | 8 |
|---|---:|---:|---:|---:|---:|---:|---:|
| Before, though with relays that take turns | 29 | 25 | 23 | 19 | 15 | 11 | 8.5 |
| One lookup may count as half as long again as usual | 29 | 26 | 21 | 11 | 7.8 | 8.0 | 8.1 |
| Rounds have such an estimate too | 29 | 26 | 20 | 10 | 6.9 | 7.1 | 7.0 |
| **It remembers 200 ms, and not 256 lookups** (`8d4869986`) | 23 | 7.4 | 7.4 | | | | |

I feared that lookups lost in a paused zone would now drive the estimate up. With 18 nodes the longest takes 100 ms. A budget of repeats was not built: one paused node of five makes most lookups late at once, and all of those need theirs.

## What is left

None of this has been run on the machines. They were using 1.1 to 1.5 of their two cores when calm, and lookups took about half of a node's samples. Two thirds of them may simply be too few for that load.
