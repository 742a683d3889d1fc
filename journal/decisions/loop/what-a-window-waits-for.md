# What a window waits for on busy hosts

## Problem

On [twelve machines](../testing/the-whole-target-on-twelve-machines.md) a calm one-second window was published 920 to 1,040 ms after its end, against a limit of 33. The machines were half idle.
Its last pass began 360 to 510 ms after its end, although the close was known after 140.

The runs are that page's, with a million links and 1,000 removals a second. Each is one run. Other tenants took part of each machine's time, and that share differs from run to run.

## Three causes

**An early pass ran into the close.** Once a window was published, the coordinator started a pass over the next, to leave less for its close. That pays on one machine, where a pass is mostly computing.
On these machines it is 14% computing, so a pass that began 80 ms before the end kept the last one waiting for 360.

Say that a pass waits for F at its barriers and syncs, computes for C, and starts at T before the close. It then gains the smaller of C and T − F. So none starts once T is under F.
The coordinator takes F from the last pass: its time less the owners' mean computing, scaled down to eight supersteps. The large pass also starts F/2 sooner, since its time varies by about that much.
Going by the last pass's whole time would be simpler. But a cluster that computes for over half of each window would then never get back to early passes.

**A slow machine stayed in every barrier.** One whose host took 45% of its time had been given a third of its share, and still caused 44% of the waiting. Each partition has a core of its own, so fewer of them do not shorten a superstep.
And a stalled core is as late with one partition as with eight. That machine also held a copy of a quarter of the ledgers, and every pass waits for all of its records.

| Option | |
|---|---|
| Put it in quarantine | It passes its trial within seconds, since it is quick between stalls. |
| Treat it as retiring | Its standbys could then not take over, and the others might get more than their memory's reserve. |
| Have its standby run the same superstep | It needs two copies of a running loop. Not built. |
| **Count each of its partitions as more than any other node has** | Chosen, from a slowness of 2.5. The usual rules then move all that fits, and it can still take over after a failure. It also gets no new copies of ledgers. |

At most a sixth of the nodes are spared so. One gets its share back for a trial after five minutes, as before.

**Light supersteps took two hops.** From twelve nodes on they went through the centre of a star, which had been [timed only on fifty small machines](the-time-of-a-superstep.md).
A trial build changed three things by the window's number, on hosts that took at most 9%. These are the means of 90 to 2,600 supersteps each, in ms.

| | Without | With | Kept |
|---|--:|--:|---|
| Direct frames in place of stars: under 16,000 messages | 8.0 | 6.4 | Yes, below 16 nodes |
| The same where the guess was wrong: up to 100,000 messages | 16.7 | 12.2 | |
| And with more | 21.9 | 14.4 | |
| The loop's thread spins at the barrier, and never sleeps | 7.4 | 7.5 | No |
| Small frames all use one thread at each end, that of the lookups | 7.6 | 7.3 | No |
| Reno in place of BBR for the ledgers, on every second machine: a pass's sync | 18 | 18 | No |

So a hop costs far more than the wake-ups inside our process, as the bare barrier had shown before.

A superstep's helpers were also woken in a chain, each by the one before, as `LinkedBlockingQueue` does. They are now woken at once. On four busy cores, seven helpers started after 103 µs in place of 132, and at the p90 after 141 in place of 233.
That was not timed in a cluster.

## Together

The later run has the first two changes, and [the shorter acknowledgements](../ingest/acknowledgements-that-waited-twice.md). It had eleven owners, and so no stars. It also has other changes to removals, so **the gains are not known apart.**
The hosts took 10% of the median machine's time in both, and 45 and 29% of the worst one's. These are 30 calm windows each.

| ms after the window's end, for the last node, in the median window | `1320e31f` | `f0b9ab7a` |
|---|--:|--:|
| Heard of the close | 144 | 100 |
| Began the last pass | 539 | 169 |
| Passed its last barrier | 907 | 625 |
| Synced its changes | 1,014 | 693 |
| Heard that it is published | 1,048 | 717 |
| From acknowledged to readable, p99, s | 2.6 | 2.0 |
| Acknowledgements, p99, ms | 189 | 114 |

The other calm phases of the later run had 1.5, 2.0 and 2.2 s, and the one just after a hub 3.4 s. On the quiet hosts of the trial, a window was published after 215 ms, and the p99 was 1.3 to 1.6 s. One phase there had 4.6 s, whose cause we did not look for.
A run after that, on hosts that took at most 12%, had direct frames too. Its calm windows were published after 315 ms, and their p99 was 1.4 s.

## What is left

The last pass is 455 of those 717 ms. It has about 17 supersteps, of which the links need six and the removals the rest. Nearly half of its time is waiting for the last node, which is a different one each time.

- **A smaller share does more harm than good where each partition has a core.** At a slowness of 1.5 the others get a ninth partition, and so a second round of work in each superstep. The slow machine's time for a row then rises, so it is soon spared altogether.
  Going straight there would save a change of plan. The coordinator would have to know each node's cores.
- **The next pass could start while this one is synced.** That is a tenth of a pass. It needs two unconfirmed passes in each partition, and was not built.
- **The close waits for the slowest acknowledgement** of the window's last batches, since the writer's mark follows that.
