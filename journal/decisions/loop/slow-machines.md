# Staying fresh when some machines are slow

## The question for many machines

0.7.0 showed links after 2 s on twelve machines, and after 14 to 20 s on [twenty-four](../testing/the-whole-target-on-twelve-machines.md#twice-the-machines). Stopping nodes by signals on one machine imitates a busy host, but not the round trips of a real network, and 32 cores cannot carry the target's rates.
So only machines can tell: **where does a window's time go on twenty-four of them with today's code, and do the changes that gain on one machine make twenty-four no worse than twelve?** The first half needs 24 machines, and the second needs both sizes, with the old and the new build in turn.

## A second question

On twenty-four quiet machines, a superstep with fifty messages took 25 to 50 ms under load, and 6 ms without, although the cores were 63% idle. One machine shows nothing of the kind. **Which part of the load does that, and through what?** That takes the same 24 machines, with a smaller graph.

It was the lookups' packets. So a third question follows for the same machines: **how far apart should a node's questions be where the network is slow, and what does that cost the lookups?** A trial build changes the gap every 15 s, so that all gaps meet the same hosts.

That gap was chosen on quiet hosts. On busy ones a light superstep still took 16 to 23 ms, at both sizes. **Would a gap that follows the answers' own time do better there?** The trial is repeated on twelve and on 24 machines.

The last runs put the old and the new build on the same machines in turn, at both sizes. Beside them, thirteen machines hold 104 small nodes, which one machine cannot give a graph of any size: **has the brief's case become worse, and how long does a one-minute window now wait beside a hub's removal?**

## The runs

All had eight-core virtual machines in three zones, without TLS, whose network is a tunnel on their own cores. [The manual](../../../docs/performance.md#twelve-machines) has the load and the clients' figures. Each row is one run.

The first, of `0ce566b0`, **has no check of its answers.** Its clients reported a wrong size of the giant, and the mistake was ours: the giant depends on the length of the run, and we had loaded it with another. The same build was then exact in the run for the second question.
Two starts of the last runs were thrown away: the new client does not use the Redis port of 0.7.0, and one start time had passed before its command arrived.

## Where the time goes

These are 30 calm windows of each run. Steps are in milliseconds after the window's end, in the median window, for half of the nodes, 90% and the last.

| | 24, before any change (`0ce566b0`) | 24, 0.7.0 | 24, now (`f9911255`) | 12, 0.7.0 | 12, now |
|---|---|---|---|---|---|
| Taken by the hosts: median machine; worst | 1; 19% | 3; 38% | 4; 49% | 4; 17% | 3; 17% |
| **Until it is published: median; worst** | **1,268; 1,623** | **719; 1,011** | **318; 509** | **202; 593** | **225; 357** |
| [The limit](where-the-time-goes.md#the-table) | 33 | 33 | 33 | 33 | 33 |
| Heard of the close | 130; 133; 139 | 89; 95; 101 | 69; 71; 76 | 46; 47; 49 | 43; 45; 47 |
| Began the last pass | 308; 312; 319 | 165; 168; 168 | 55; 58; 61 | 33; 34; 35 | 30; 32; 33 |
| Passed its last barrier | 1,083; 1,087; 1,091 | 586; 593; 604 | 238; 241; 244 | 153; 154; 156 | 181; 185; 185 |
| Synced its changes | 1,151; 1,182; 1,212 | 640; 661; 669 | 270; 283; 294 | 179; 185; 187 | 204; 209; 212 |
| Of the time in passes: computing; waiting for the last node; messages; disks and standbys, % | 6; 33; 52; 9 | 7; 39; 44; 9 | 15; 55; 21; 8 | 16; 45; 26; 13 | 16; 47; 25; 9 |
| A superstep with under 5,000 messages, ms | 34 | 19 | 11 | 7 | 7 |
| The median machine's idle time | 65% | 62% | 61% | 55% | 56% |
| Why the last were last | No one node: all waited for packets | The same | Two machines whose hosts took 21%, and one more. Four others were aside. | Two nodes, for half of the wait | One whose host took 17%, for half of the wait |

The first column ran on other machines than the rest. **On twelve quiet machines the median window has gained nothing,** and only the worst ones have. The gain is on 24, and beside slow machines.

## Each change

| Change | By itself |
|---|---|
| [Lookups send fewer packets](../reads/fewer-packets-on-a-slow-network.md), which the plan did not foresee | On 24 machines, a p99 of 3.0 to 3.9 s became 1.2 s. |
| [Slow machines are set aside](../cluster/setting-machines-aside.md) | With four of twelve nodes slow, 1.7 to 1.8 s became 1.1 s. |
| [A backlog shares loops](a-late-cluster-gets-cheaper.md) | 15.4 supersteps for each late window became 4.1. It was slower where barriers are cheap, and so depends on their cost. |
| [Background work gets time](time-for-background-work.md) | Beside a large removal, one-minute windows waited 0.24 s in place of up to 18.9. Beside a hub, 5.7 to 6.6 s became 4.4. |
| [Fewer waits after the close](from-the-close-to-the-commit.md) | 1.16 s became 1.12. |
| A standby repeats a straggler's superstep | [Not built.](../cluster/setting-machines-aside.md#should-a-standby-repeat-a-stragglers-superstep) By the traces it would save at most two fifths of a superstep. |

## The probe on one machine

Twelve nodes ran `bench whole` with 8 million accounts and 1,000 removals a second, and four of them were stopped for 40% of the time, 30 ms at once. The releases ran in turn on 32 cores, with this one at `f9911255`. Every answer was exact.
Cells are the p99 until a lookup shows a link, in seconds, for phases of 30 s.

| 800,000 links a second | The host took | None slow | Four become slow | They stay slow | None again | Removals' median while slow | Repairs started again |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 17% | 6.39 | 10.50 | 8.83; 8.12 | 4.45 | 8.0 to 33 | 1 |
| Now | 18% | 2.49 | 4.25 | 1.72; 2.09 | 1.94 | 3.1 to 7.1 | 0 |
| 0.7.0 | 4% | 1.16 | 2.27 | 2.11; 2.45 | 1.09 | 4.4 to 4.8 | 1 |
| Now | 0% | 1.17 | 1.96 | 1.12; 1.11 | 1.08 | 1.6 | 0 |
| 0.7.0 | 0% | 1.15 | 2.27 | 2.22; 2.46 | 1.08 | 4.7 to 4.8 | 1 |
| Now | 0% | 1.12 | 1.70 | 1.11; 1.14 | 1.08 | 1.6 | 0 |

The first pair met a busy host, and there both miss every goal.

At 200,000 links a second the phases had 20 s, and there was one fewer.

| 200,000 links a second | The host took | None slow | Four become slow | They stay slow | None again | Removals' median while slow |
|---|---|---|---|---|---|---|
| 0.7.0, three runs | under 1% | 1.11; 1.11; 1.13 | 2.00; 1.90; 1.79 | 1.76; 1.67; 1.94 | 1.04 to 1.05 | 3.3 to 3.6 |
| Now, two runs | under 1% | 1.18; 1.07 | 1.61; 1.54 | 1.04; 1.04 | 1.03 | 1.6 to 2.6 |
| Now, the third | 12% | 1.39 | 2.60 | 1.34 | 1.38 | 2.7 to 5.8 |
## The goals, and what stands in the way

| Goal | Result | What stands in the way |
|---|---|---|
| The probe at 800,000 links a second: 1.1 s, and 1.5 s with four slow nodes | 1.08 to 1.17 s, and 1.11 to 1.14 s once they are aside. **Missed in the phase in which they become slow,** with 1.7 to 2.0 s. | A verdict and the handover take 9 s. The first phase is 0.02 to 0.07 s over, while the nodes still compile. |
| The probe at 200,000: 1.1 s, and 1.3 s | 1.03 to 1.18 s, and 1.04 s once they are aside. **Missed as they become slow,** with 1.5 to 1.6 s. | The same. |
| A backlog of 60 s worked off in 20 s | **Missed:** 65 s on sixteen crowded cores, where it was 113 s. | A heap of 560 MiB holds three windows in a loop, and the solver is one thread. [Its page](a-late-cluster-gets-cheaper.md#what-stands-in-the-way) has the profile. |
| A one-minute window within 5 s of its close, beside a large removal | **Missed once:** 5.7 s on 104 nodes, where the four other windows took 0.3 to 0.7 s. Not run at 2 billion accounts, where 0.7.0 took 29 s. | A node had been killed a second before that close. A pass of 18.6 s ended 1.8 s after it, 0.8 s of that in syncs. The window's last links then took 2.6 s, and one more pass 0.6. So a long pass still keeps input waiting, and nothing bounds one superstep by time. |
| No search starts again for a planned move | None in 13 plans on twelve and 24 machines, nor on the 104 nodes. 0.7.0 had one in each of its three runs. | One still does if windows are 10 s behind, or a process joins or leaves. |
| Twelve machines: 1.5 s, and 5 s beside a hub | 1.3 to 1.4 s and 3.7 s on quiet hosts, where 0.7.0 had 1.4 and 5.6. **Missed on busy hosts,** with 2.0 to 3.0 s and 6.7 s. | There the hub's move alone took 3.7 s, and a light superstep 15 to 28 ms. That run lacked three later changes, and the old build did not run beside it. |
| Twenty-four no worse than twelve | **Missed narrowly:** 1.4 to 1.9 s against 1.3 to 1.4, with two of the 24 hosts taking half of the time. On busy hosts they were level: 1.9 to 2.7 against 2.0 to 3.0. | A light superstep takes 11 ms against 7, since it waits for the last of four times as many frames. |
| Removals' median grows by at most a half | On twelve, 2.7 s in four phases, against 1.8 in two and 2.8 in two. On 24, 2.8 to 4.0 against 4.1 to 4.8. | It moves in whole windows, and 2.7 against 1.8 is just at the bound. In the hub's phase on 24 it was 7.1 against 5.3. |
| The brief's case gets no worse | On 104 nodes with a fault every 20 s, windows took 0.4 to 5.7 s against 0.5 to 4.7. Removals took 90 and 150 s against 93 and 150. | |

Twelve machines take seven times the limit, and 24 take ten times. What is left is mostly six or seven barriers in a row, each of which waits for the slowest of 132 or 380 frames.

## Wrong guesses

- **That slow hosts were the whole story.** Twenty-four quiet machines were as slow at their barriers, through our own packets.
- **That 0.7.0 would fall behind on 24 machines again.** On these hosts it did not, and had 1.9 to 2.4 s. So its 14 to 20 s are no fair baseline for the figures here.
