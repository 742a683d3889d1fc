# A late cluster gets cheaper

## Problem

[A backlog could share one loop](a-backlog-in-one-loop.md), but at the target's rates it never did: [each late window took 15 supersteps of its own](../../bugs/loop/late-cluster-stayed-late.md). On 24 machines even a punctual window took those 15, at 25 to 50 ms each.
The goal was to work off 60 s of backlog at 800,000 links a second in 20 s, with four of twelve nodes stopped for 40% of the time.

To make that backlog, a named writer keeps its mark still for 60 s during `bench whole`, and is then ended. Nodes of `--memory 3g` hold about 35 s of that input and push back on the rest, so the time includes taking it in.

## What the two ways cost

The loop alone ran on one thread of a busy machine, with 24 partitions for twelve nodes, and windows of 800,000 links of `bench whole`. Times are for each window, and differ by a third between runs.

| | Supersteps | Messages for a link | Mean node, ms | The solver besides, ms |
|---|---|---|---|---|
| Rounds of hooking | 16 | not counted | 37 | under 1 |
| The solver, for one window | 6 | 6.9 | 55 to 65 | 25 to 30 |
| The solver, for three | 2.3 | 6.8 | 66 to 77 | 35 to 40 |

So sharing saves 13 supersteps for nearly twice the processor time, some of it on one thread. **Neither way is right everywhere.**

## The changes

| Change | By itself |
|---|---|
| The solver takes four times as many edges of a closed window, and a pass counts as a bulk load from 16 links for each edge, not 6 (`8b9c81e4`) | 16 supersteps for a window become 6, or 7 for as many as fit. |
| Unweeded edges do not prolong the expectation of large passes (the same) | In a test, windows shared again after four passes. Before, they never did. |
| The solver's room follows what its edges have taken: about 400 bytes each here, not 1,000 (the same) | With a heap of 560 MiB, three windows in a loop in place of one |
| A batch may hold a pass and a quarter of input however that is divided, and three loops' worth of windows (`8fe7d891`) | Batches of five or six windows in place of two. The most input in the heap is what it was. |
| Questions are answered batch by batch, and not first copied together by window (`4b33e113`) | The mean node's 75 to 85 ms became 66 to 77, side by side. |
| The higher bounds apply only if barriers have lately taken 8 ms (`de6158a9`, `73e7efe1`) | See below. |
| A partition may use its node's whole room for lookups, and after a refusal only one more window is tried (`14a94b97`) | With eight owners, 5.7 supersteps for a window became 3.4. |

These runs had twelve nodes on sixteen cores of a machine that others kept busy. There was one of each, and all answers were exact. The later two also have the other changes of that day, and the slow nodes lost their partitions during the hold.

| Build | Steal | In the 40 s after the hold: windows; supersteps for each | Behind by then | All links published after | Removals' median, by phase |
|---|---|---|---|---|---|
| `0ce566b0`, before | 0.5 to 7% | 18; 15.4 | 80 s, rising | 113 s | 89 to 116 s |
| `8fe7d891` | 0.5 to 9% | 27; 4.1 | 70 s | 100 s | 73 to 100 s |
| `de6158a9` | 0.4 to 4% | 48; 5.7 | 51 s | 67 s | 40 to 90 s |
| `14a94b97` | 0.8 to 3% | 52; 3.4 | 47 s, falling | 65 s | 38 to 95 s |

Those cores were too few: a slow node's supersteps took two to four times their processor time.

**So these runs miss the goal of 20 s, and the final code was not timed on 32 quiet cores.**

One more run of `73e7efe1` with that day's other changes had 500,000 links a second and `--memory 8g`, and every node lost 2 to 50% of its time. About ten windows shared each loop, at about one superstep for each.
It published three to four windows a second, and was on time 39 s after the hold. That includes a change of coordinator and a new plan, and the load ended after 32 s. Steal was 1 to 7%, and all answers were exact. The old build was not run that way.

On 24 machines, passes over two windows took 7 supersteps and 0.5 to 1.4 s, where on quieter hosts they had taken 30 and 1.2 to 1.9 s. On twelve, four windows took 7 supersteps. No long backlog was run there.

## The first version was slower on a quiet machine

It gave every closed window to the solver. We timed it on 32 quiet cores against the commit before, three times each. A mistake in the script lost all figures but the removals': those of the held windows showed 13 to 16 s after the hold before the change, and **20 to 22 s with it.**
Removals wait for a cluster to catch up, so we take that for the time to do so. The slow nodes had lost their partitions, a barrier then takes 2 ms, and 13 of them cost less than the solver.
Adjacent batches on the busy machine agree: with barriers of about 5 ms, a window took 0.3 s in rounds and 0.5 s shared.

So the job must know what a barrier costs. The trouble is that each way's own work looks like waiting to the other nodes.

| Measure | Against it |
|---|---|
| The job times its supersteps itself | Tests that count supersteps would depend on timing. |
| A pass's time, less the mean node's computing | The solver's time counts as waiting, so the choice would confirm itself. |
| The superstep with the fewest messages | That is the one in which the solver works. |
| The shortest wait | It misses nodes that are stopped now and then. |
| **Each node's mean wait after supersteps in which it was idle, and the least of those** | A large shared loop has no idle superstep, so the figure may stay high until the backlog has gone. |

Worked out from traces, it is 2 ms on one machine without slow owners, 15 to 50 with them, and 5 to 40 on separate machines under load. The break-even of 8 ms is the solver's extra 70 to 90 ms over the 8 to 13 supersteps that it saves.
It is a rough figure: where cores are short, barriers seem slow for that reason, and the solver then takes more of them.

## Not built

- **A window with an early pass still runs alone.** Sharing needs a state record with two pass numbers. Early passes start only when no window waits, so it costs one loop each time that a cluster falls behind. That was 5 of 455 passes on 24 machines, 2 of 467 on twelve, and none of 57 on one.
- **Rounds of hooking for several windows.** That would need no solver. But ranks and sizes change with each window, and the hooks' order depends on them.
- **Batches of whole loops.** With `--memory 3g` a batch of four windows takes two loops, of three and one.

## What stands in the way

With `--memory 3g` the heap holds 300 to 420 MiB of its 560 during a backlog, so no more than three windows fit a loop. Two fifths of that loop's processor time is the owners' lookups, which wait for memory. The solver is one thread, and stays in the last partition even if that node is slow.
