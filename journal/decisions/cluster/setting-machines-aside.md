# Setting aside the machines that are slow to wake

## The problem

A barrier waits for its slowest node. With four of twelve nodes stopped for 40% of the time, 30 ms at once, 70% of a pass was that wait, and those four caused 95% of it.
The cluster gave no verdict. `Paces` compares the time for a row of messages, and a node that is stopped while it waits computes as fast as any. The quarantine needs delays of over 50 ms.
[Twenty-four real machines](../testing/the-whole-target-on-twelve-machines.md#twice-the-machines) had shown the same.

Such a node is as late with one partition as with eight, so it has to own none. `Paces` could do that for a sixth of the nodes, but only as far as the others' reserve for a failure went: ten partitions each, where twelve were needed.

## What to measure

Only the last of these was built.

| Measure | |
|---|---|
| Who is last at each barrier | It is the harm itself, but it follows the work. In one run on 24 machines, a node whose host took 1% of its time had 36% of that blame: it owned the partition that solves each loop. A node that owns nothing gives no evidence, and could only come back on trial. |
| The time stolen by the host, from `/proc/stat` | It misses a container that is throttled, and it cannot tell many short stops from few long ones. |
| The peers' probes, or the process's pulse | They exist, but give four or five samples a second, and include a sync or a turn in the queue for a core. |
| **How late a sleep of 25 ms ends** | That is about how long a message waits that arrives at a random time. It needs no partition, and gives 40 samples a second. |

Nodes take these naps only while passes run, or while they are set aside. So an idle cluster pays nothing, and evidence gathers only while barriers wait.
They have a thread of their own, since the engine's timers run on the fibers' thread and would measure its work.

Twelve nodes on 16 cores woke late by 0.2 to 0.5 ms on average, by about 1 ms with the cores 85% busy, and by 2 to 8 ms each while they all compiled. One that was stopped for 40% of the time had 4 to 20 ms in a single second.

## The verdict

The limit is 0.3 ms plus twice the median machine's lateness. Each second adds the share by which a machine is over it to a score, but at most 1, and 5 is a verdict.
So a bad machine is found in 5 s, a doubtful one in minutes, and one pause never. To be cleared, its average must stay under 65% of the limit for a minute, which doubles with each relapse.
In a model of twelve steady machines between 0.3 and 7.5 ms, with noisy seconds, no verdict was taken back in an hour (`LateWakersTest`).

## What stays safe

| Risk | Rule |
|---|---|
| The rest lack cores | At most a third go, and only while a typical owner computes for under half of the time. Above three quarters they come back on trial. |
| The rest lack memory | They must have room after losing a further node or zone. Where they get more partitions than the budget reserves, the state may take only half, so that a rebuild still fits. The job's spare room is divided by the real number of partitions. |
| Copies gather in two zones | At most half of a zone is spared new copies, unless three other zones are left. A whole slow zone leaves the barriers, but syncs still wait for it. |
| The other disks fill | Nodes get copies again if the others could not hold them all. |
| A failure finds no standby | Nodes that are set aside stay standbys, and take partitions over. They hand them on afterwards. |

## What it gains

These are `bench whole` on twelve nodes and 16 cores, with 200,000 links and 1,000 removals a second, in phases of 22 or 25 s. Each row is one run, and every answer was exact. The host took 0.2 to 1.8% of the time.
The cells are the p99 from an acknowledgement until a lookup shows the link, and the removals' median, in seconds.

| Build | No slow node | Four become slow | They stay slow |
|---|---|---|---|
| `0ce566b0` | 1.52; 2.7 | 2.40; 4.7 | 1.97; 4.1 |
| The same with only this change | 1.16; 2.6 | 1.78; 1.6 | **1.08**; 1.6 |
| `8f805ec3`, with other changes to passes | 1.34; 2.6 | 1.58; 2.6 | **1.05**; 1.6 |

The first column differs by how far the nodes had come with compiling, since nothing is set aside there.
The middle one misses the goal of 1.3 s. It holds the 9 s until the partitions have moved: five to seven for the verdicts, and two for the handover.

| Other patterns | As it begins | As it stays |
|---|---|---|
| The slowness jumps to four voters, the coordinator among them (`8f805ec3`) | 1.93; 2.6 | 1.04; 1.6 |
| One node is stopped for half of the time, 100 ms at once (`8f805ec3`) | 1.41; 1.6 | 1.03; 1.6 |
| All nodes lose 2 to 50%, 15 ms at once, and the median one 9% (only this change) | 1.51; 2.9 | 1.37; 2.8 |
| The same with the final margin, described below, and the other changes to passes | 1.64; 2.9 | 1.21; 2.6 |

That last run had 1.35, 1.98 and 1.05 s in the columns of the first table. Where all nodes lose time, the three worst ended up aside, and the others' stops remain. Lookups do not gain: their p99 stays at 75 to 100 ms, since clients still ask the slow nodes.

At 800,000 links a second those 16 cores were full, and the cluster was 15 s behind before any node was slowed. The four were found as soon, but those runs say nothing about the goal.

So that rate was timed on 32 quiet cores, with 8 million accounts and phases of 20 s. `8f805ec3` ran in turn with a build of it in which `Sidelines.FEWEST_NODES` was 6,000, so that nothing is set aside. The host took under 0.3% of the time, every answer was exact, and no repair started again.

| 800,000 links a second, three runs each | No slow node | Four become slow | They stay slow |
|---|---|---|---|
| Nothing set aside: p99, s | 1.20, 1.21, 1.14 | 2.18, 1.97, 2.03 | 1.80, 1.69, 1.80 |
| Set aside | 1.26, 1.26, 1.27 | 1.85, 1.96, 2.14 | **1.09, 1.08, 1.09** |
| Nothing set aside: removals' median, s | 1.6 | 5.3 to 5.5 | 4.5 to 5.6 |
| Set aside | 1.6 | 2.6 to 3.6 | **1.6** |

The goal of 1.5 s is met while the nodes stay slow, and missed in the seconds in which they become so. The first column was 0.05 to 0.13 s worse in every run. Both builds take the naps there and set nobody aside, and we do not know the cause.

These are the steps at 200,000 links a second:

| ms after the window's end, in the median window: half of the nodes; 90%; the last | `0ce566b0`, four slow | `8f805ec3`, four set aside |
|---|---|---|
| Heard of the close | 62; 67; 90 | 16; 17; 17 |
| Passed the last barrier | 496; 496; 533 | 39; 40; 40 |
| Synced its changes | 579; 592; 610 | 55; 56; 56 |
| Heard that it is published | 618; 619; 619 | 64; 65; 65 |
| Of the time in passes: computing; waiting for the last node; messages; disks | 14; 70; 3; 8% | 32; 39; 7; 15% |
| Why the last were last | The four slow nodes, for 95% of the wait | The solver's node for 22%, and then all alike |

## Real hosts are gentler than stopped processes

All runs above had a margin of 1 ms. So had two on 12 and 24 real machines, whose hosts took 10% of the median one's time and up to 54%. There the cluster set aside only one or two of the worst, took them back after a minute, and found some of them again.

| The host took, in that second | under 10% | 10 to 20% | 20 to 30% | 30 to 40% | more |
|---|---|---|---|---|---|
| The machine woke late by, on average | 0.32 ms | 0.56 ms | 0.93 ms | 1.32 ms | 2.3 ms |

So lateness does follow the stolen time, but at a fifth of what stopping a process gives. We replayed those runs' seconds through a copy of the rule. The cells give the share of the time over 20% stolen that a machine spent aside, and the number of changes.

| | 12 machines, 464 s | 24 machines, 360 s |
|---|---|---|
| A margin of 1 ms | 18%; 8 | 12%; 11 |
| 0.5 ms | 53%; 13 | 37%; 19 |
| 0.25 ms | 71%; 11 | 50%; 23 |
| 0.25 ms, and a probation of four minutes | 71%; 11 | 53%; 20 |
| **0.3 ms, and changes a minute apart unless a machine is over 3 ms late** | 54%; 9 | 35%; 7 |

The busy hosts change within a minute or two, so no rule keeps up without many plans, and a plan made its window up to 0.9 s later there. The last row was chosen for that reason. It found nobody in the calm phases of three runs on one machine.
**It has not run on real machines.** The replay also takes no account of a machine looking better once it is idle.

## What went wrong on the way

- **A recovered machine kept its place.** When the slowness jumped to four other nodes, it took 16 to 37 s until they had replaced the first four, since machines were ranked by their last twenty seconds. By the last five it takes 7 s.
- **The office could go round.** If coordinating is what makes a node late, each successor is set aside in turn. A simulation of that had six successions in a minute. Now each further one waits twice as long, from 30 s on. From 40 nodes on, the coordinator is also allowed 3 ms, which is a guess.
- **A third was too many for machines that compute slowly.** With fewer partitions their time for a row rises, so four of twenty went from a smaller share to none in loops that needed every core. They keep the old bound of a sixth.
- **A slow node that is given partitions is found later.** It is not judged while it loads them, which cost 2 s once. Loading made no node late in these runs, but it may on a single core, so that stayed.

## Should a standby repeat a straggler's superstep?

The plan was to try that if the wait stayed above a third. It does. So we replayed the traces of real runs, and let each superstep end as early as it could have.
That takes the repeat to be free, and a standby to be as early as it was with only its own work. The last three columns are shares of a superstep's time.

| Trace | A superstep, ms | Waiting for the last node | Saved, if one node repeats all of an owner's partitions | Saved, with standbys on eight nodes as today | Saved without the third that was waited for most |
|---|---|---|---|---|---|
| Twelve nodes, four slow, `0ce566b0` | 38.6 | 80% | 77% | 58% | 68% |
| The same with those set aside, `8f805ec3` | 5.8 | 49% | 45% | 28% | 11% |
| Twelve nodes that all lose 2 to 50%, with two of the worst aside | 23.0 | 69% | 67% | 52% | 35% |
| 24 machines whose hosts took up to 33%, nothing set aside | 40.1 | 38% | 32% | 23% | 13% |
| 24 machines, up to 24% | 26.5 | 48% | 41% | 29% | 25% |
| 24 machines, up to 5% | 14.6 | 44% | 37% | 26% | 20% |

**It was not built.** On real machines it could save at most a quarter to two fifths, of which setting aside may take half. Another 43 to 55% of their supersteps is messages under way, and a repeat sends each message from two nodes to two nodes.
It doubles the computing too, and the wait that is left is partly the solver's work, which is as long on a standby. A standby would need each window's input, the loop's state and the job's memos, and both runs would have to give the same messages, which jobs do not promise.
It would pay where every host stops its machine often, as in the third row. Fewer supersteps gain more everywhere else.

## Not done

- The voters' leader keeps its role when it is set aside. It could be elected again at once, and so cause an outage each minute. Commits go through it twice for each window.
- Clusters of under six nodes set nobody aside.
- What setting aside gains on real machines was not measured apart from the other changes to passes.
- Verdicts pass to the next coordinator only through the voters' memory. One that restarts and wins the office back has lost them, and has to find them again. That fails `SharedMachinesTest.aNewCoordinatorKnowsWhichMachineIsSomewhatSlow` on 2 of 9 other seeds, where the build before these changes passed 16 of 16.
  In the one that we read, the restarted process claimed the office 5 ms before another voter, probably after an election of the voters' leader. The test's own seed has another leader.
