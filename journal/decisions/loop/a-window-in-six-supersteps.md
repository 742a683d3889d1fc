# A window in six supersteps

## Problem

On [50 machines](../testing/one-benchmark-for-the-target.md) a window of 62,500 to 250,000 links took 12 to 15 supersteps. A trace there put each at 20 to 80 ms, of which the job's code was 10 to 17%.
So one superstep fewer is worth 15 ms or more of work on a single node.

The floor follows the depth of the trees. One superstep takes an id to its owner, each level above it takes one, and one solves. An account two levels below its root needs five.

## Options

| Option | Supersteps | Against it |
|---|---|---|
| Only raise the solver's bound | 7 or more, on paper | Repeats reach the solver too, and owners still need a superstep to attach. |
| The asker asks for grandparents once it has the parents | 7, on paper | A round trip more. |
| Forward every question to the root | 5 or 6, on paper | A giant's root gets a message for each link. |
| **Forward one level, weed, and let the solver attach too** | 6 | One partition has all edges that join. |

We built the last (`ca77ec4da`).

1. An owner answers with the parent, and has the parent's owner name the grandparent. It leaves out a parent that it sees often. Edges between such parents have few distinct pairs of ends, and each partition keeps the earliest of each.
2. A traced root reports its size, label, main part and tags. So the solver can add up the groups, and its messages are trailing.
3. Traces are trailing too. Many go on above the place where they have met, and would keep the loop going.

## Result

The loop alone ran on one thread of a busy machine, after 3 million accounts. *Blocks* imitates the target's traffic, in which a tenth of the links are new. Of *payments*, about a third join.
The last columns add up, over the supersteps, the processor time of the busiest eight partitions. Each figure is the median of one run's later windows, and runs differ by a third.

| Traffic | Links | Partitions | Supersteps before | Now | Busiest node before, ms | Now |
|---|---|---|---|---|---|---|
| a chain | 10,000 | 64 | 5 | 4 | | |
| blocks | 250,000 | 400 | 13 or 14 | 6 | 12 | 12 to 20 |
| blocks | 1 million | 1,600 | 14 to 16 | 6 | 15 | 69 |
| payments | 250,000 | 400 | 13 or 14 | 6 or 7 | 13 | 86 to 120 |
| payments, in passes of 600,000 | 2.4 million | 40 | 11 or 12 | 11 or 12 | 266 | 251 to 311 |

So the target's window trades nine supersteps for 55 ms on one node. Payments trade seven for 90 ms, which pays only where a superstep takes over 13 ms. Hence the bound grows with the partitions.
An older forest is deeper, and each further level costs a superstep.

| Change by itself | Before | After |
|---|---|---|
| The solver attaches | 5 supersteps for a small pass | 4 |
| Weeding, on blocks | the solving superstep took 22 ms | 5 ms |
| Weeding, on payments, together with trailing traces | 7 or 8 supersteps | 6 or 7 |
| The solver's rows loaded ahead | the solving superstep took 44 and 7 ms | 40 and 5, which is within the noise |
| Rows that are sized once | 1,914 bytes allocated for a link | 1,561 |

The figure without weeding comes from a mistake: the first build never answered for grandparents. All answers were right, and only a test that counts supersteps showed it.

## What did not work

- **Whole passes for a bulk load.** We had hoped that filtering and one solver would also be cheaper than rounds of hooking. At 600,000 links they took 1,066 ns a link in place of 640, with 5.6 messages in place of 2.5, and the busiest node had
  nearly four times the work. So a large pass goes as before, and **its processor time has not fallen**: 534 ns against 535, side by side. No method has 6% of it. `Contraction.withRemainder(1_000_000)` repeats the trial.
- **Going by the last pass alone.** A partition must choose how to look its links up before any total is known. A large window's last pass is short, and would have made the next one choose wrongly. A large pass is now remembered for four.
- **Sending a link's ends at once unless an account is busy.** One pair that fills a window then took 494 messages where its test allows 160. Now a link skips the folding if one of its accounts has no other link in that partition.

## Left

The solver is one thread, and its heap is taken to hold an edge for each 4,000 bytes. That is about 350,000 on a node of 8 GiB. New accounts with a single link could attach without it.
