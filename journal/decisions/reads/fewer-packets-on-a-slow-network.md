# Fewer packets on a slow network

## The problem

On [twenty-four machines](../loop/slow-machines.md) a superstep with fifty messages took 30 ms, although the hosts took only 2% of the median machine's time and its cores were 63% idle. We had blamed other tenants for all of that.

One run of `0ce566b0` changed the load every 20 s. A script on each machine counted its packets, and timed a datagram's round trip to the next. A *light* superstep has under 5,000 messages.

| Links; lookups a second | Packets a second from the median machine | A bare round trip: median; 90% | A light superstep | Readable, p99 |
|---|--:|---|--:|--:|
| 1 million; 250,000 | 22,600 | 6.6; 13.6 ms | 29 ms | 3.8 s |
| 1 million; 32,000 | 12,500 | 3.1; 5.8 ms | 23 ms | 2.5 s |
| 1 million; 1,000 | 3,700 | 1.9; 3.9 ms | 11 ms | 1.8 s |
| 200,000; 1,000 | 3,000 | 2.1; 3.6 ms | 9 ms | 1.5 s |
| 200,000; 250,000 | 18,300 | 5.1; 14.2 ms | 32 ms | 2.0 s |

So the links hardly matter, and the lookups' packets do. A busy node [asked every other one each 1.5 ms](the-asker-walks.md), a gap that had been chosen on loopback. Its packets grow with the number of nodes, and not with its lookups.
That is one reason why 24 machines did worse than twelve. The network of these machines is a tunnel that runs on their own cores, so a real one bears more packets. But it too has a limit, which more nodes reach at the same gap.

## The options

Where answers take over 1.5 ms, the next tick waits for some time for each node that the last one has asked. A trial build (`7ce5cb53`) changed that time every 15 s, on 24 machines with 70 million accounts, a million links and 1,000 removals a second.
The hosts took 1 to 2% of the median machine's time, and at most 15%. Each cell has both turns. Three of the four clients finished their check, and their 148 million answers were exact. Our own time limit ended the fourth.

| For each node asked | Packets a second | A light superstep, ms | Readable, p99, s | Lookups, median, ms | Lookups, p99, ms | Removals' median, s |
|---|--:|---|---|---|---|---|
| *At 250,000 lookups a second* | | | | | | |
| Nothing, as before | 26,500 | 32, 32 | 3.89, 3.00 | 79, 80 | 240, 230 | 5.6, 5.3 |
| 0.15 ms | 22,800 | 15, 12 | 1.62, 1.42 | 40, 34 | 106, 83 | 3.0, 2.7 |
| **0.3 ms** | 15,900 | **8, 8** | **1.24, 1.22** | **30, 30** | **57, 55** | 2.7, 2.7 |
| 0.5 ms | 12,000 | 7, 7 | 1.18, 1.21 | 40, 40 | 60, 61 | 1.7, 1.7 |
| 0.3 ms, and never asking both holders at once | 16,200 | 9, 7 | 1.58, 1.35 | 31, 29 | 58, 54 | 2.7, 1.7 |
| *At 32,000* | | | | | | |
| Nothing, as before | 20,200 | 9, 10 | 1.28, 1.43 | 18, 22 | 54, 62 | 2.7, 2.8 |
| 0.15 ms | 19,000 | 9, 8 | 1.25, 1.23 | 18, 18 | 45, 51 | 2.7, 2.7 |
| **0.3 ms** | 15,500 | 7, 7 | 1.27, 1.19 | 22, 24 | 41, 45 | 1.7, 2.6 |
| 0.5 ms | 11,600 | 6, 6 | 1.20, 1.20 | 33, 34 | 49, 50 | 1.7, 1.7 |

The phases with 0.15 ms and 250,000 lookups followed the warm-up or a phase without gaps, and may have inherited some lag.

**We chose 0.3 ms,** the best for lookups and nearly the best for windows. Waiting made lookups faster, since they had mostly queued behind each other's packets.

## What did not pay: a gap that follows the answers

On hosts that took 10%, a light superstep still lasted 16 to 23 ms. We guessed that the network was full again, and that a gap of an answer's usual time would regulate itself. A second trial (`26a691d8`) changed the rule every 10 s, four times round, with 250,000 lookups a second.
All 376 million answers were exact. The hosts took only 1 to 7% of the median machine's time, so **the guess was not tested where it came from.** Each cell has the middle of the four turns, and the worst.

| The gap | Twelve machines: readable, p99, s | Lookups: median; p99, ms | Twenty-four: readable | Lookups |
|---|---|---|---|---|
| **0.3 ms for each node** | 1.25; 2.13 | 30; 82 | 1.29; 1.51 | 33; 62 |
| That, or the usual answer's time if longer | 1.22; 1.37 | 29; 64 | 1.26; 1.29 | 33; 59 |
| Their sum | 1.31; 1.43 | 33; 61 | 1.23; 1.26 | 38; 66 |
| 0.6 ms for each node | 1.29; 2.22 | 32; 63 | 1.25; 1.27 | 46; 68 |

The second rule is a little better here. But where machines stutter and the network has room, it took the median of `StutteringLookupsTest` to 14 ms, past that test's limit. So it was not kept.

## What it costs, and what is left

- Where the network is slow but not full, the median lookup waits longer: 2 to 4 ms at 32,000 a second above, and 12 ms in place of 10 in `StutteringLookupsTest`. On the machines the p99 still fell.
  That test passes with its seed. With five others the median was 12 to 15 ms, and three were past its limit, where 2 of 16 had been before.
- A tick that asks at most four nodes has no gap, so a lone lookup never waits. Nor does any where answers take under 1.5 ms, as on one idle machine.
- The gap is at most 8 ms, which 27 nodes reach. Among hundreds, few rows share a packet at any bearable gap, so that size needs lookups with fewer steps. It was not run.

`BatchedLookupsTest.aSlowNetworkGetsFewerMessages` counts the messages.
