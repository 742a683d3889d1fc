# A thousand nodes again

## The question for many machines

Release 0.4.0 was exact on 1,000 nodes, but idled at 49 cores, waited 8 to 25 s for retries after each fault, and took 44 s to start. Since then came named writers, zones, smaller reports, fewer timers and a cheaper start. All of that has run
only on 20 processes, on 50 machines, or in the simulation, which has neither ZooKeeper nor a compiler. One machine has the memory for about a hundred nodes, and cannot time them.

**Does the brief still hold on 1,000 nodes, and what has become of each of those figures?** A second question needs the same voters and 6,000 journals: does a start gain from taking over a node's journals together?

The smallest cluster for that is the earlier one: 16 nodes on each of 63 eight-core machines, and five voters of four cores.

## The answer: it holds

One run of `1f46f7b8` in three zones, with one-minute windows, no grace, the link store and no TLS. Two clients of `bench whole` loaded 160 million accounts, and then sent 400,000 links and 300 lookups a second as named writers.
All 796,532 answers and the counts of 11 windows were exact, and no link was late. The machines' hosts took 14 to 35 of their cores, and their tunnels and our sampling about 20.

The earlier run had 720 million accounts and other traffic. In this one nine links of ten are repeats. **It also had 5 s of grace, in which it ran its passes, and counted its lag from the end of that.** So 5 s are added to its column.

| Seconds from a window's end until it is published | 0.4.0 | Now | Goal |
|---|---|---|---|
| No fault | 6.2 to 7.3 | 5.8 and 4.0 | |
| A worker killed 1 s before the close | 14.9 | 6.3 | 4 |
| A worker paused | 17.3 | 6.8 | |
| The coordinator killed | 14.0 | 3.1 | 4 |
| A machine's 16 nodes killed for 25 s; the window after | 36.7; 18.4 | 7.9; 5.9 | 4 |
| A zone's 333 nodes, with the coordinator and the voters' leader; the window after | | 17.7; 10.7 | 15 |
| All killed and started | 49.3 | 36.8 | 15 |

| | 0.4.0 | Now | Goal |
|---|---|---|---|
| Idle workers just after their start | 49 cores | 23 | 15 |
| Workers under the load, between two passes | | 20 to 22 | |
| The coordinator, which also gave a status each second | 1.2 cores | 0.35 to 0.45, and 0.56 for a new one | 0.3 |
| Workers' processor time for a link | 129 µs | 92 in the second minute, 73 in the fourth | 50 |
| TCP segments a second under load | 495,000 | 541,000 | |
| Lookups' p99 and longest, up to a lost machine | 64 to 147 ms; 1.7 s or more | 53 to 69 ms; 0.3 s, for four ids | |
| The same as the zone left and returned | | 99 to 183 ms; 2.6 s | |
| Links a second while loading | 1.9 million | 2.8, and 4.8 in its last 30 s | |
| A first start | 34 s | 22 s | |
| Healthy nodes that were dropped | a machine's | none | |

## What it showed

- **A pass over 24 million links takes 3 to 4 s, and nothing runs it before the last 1.5 s.** That is the floor of every lag above. A killed worker had a new plan after 0.4 s, and its partitions were back after 0.9 s.
  The last early pass should start as long before the close as its input will take. It is timed by the pass before it, which was the small one at the previous close. It was [built later](../closing/running-ahead-of-a-long-window.md).
- **Three of a machine's 16 crashes were taken for silence,** which cost 4 s and a second plan. One try that timed out made a link forget that its peer had run, and the refusals after it did not count.
  `NettyNetworkTest.aPeerWhosePortHangs…` showed that, and it is mended. That this was the cause on those machines is an inference.
- **After the zone's loss, a few nodes took up to 10 s to open a ledger.** Nine tenths had done so after 4 s. The window could not close until all had. They shared [one slow machine](journals-together.md).
- **The slowest machine sets the time of a start.** The voters had a coordinator after 3 s, and half of the nodes answered after 8 s, but the last only after 17 s.

## Taking over journals together

| Journals opened at once | Load | From the kill to the plan | From the plan until links are taken |
|---|---|---|---|
| 256, with turns from the coordinator | full | 17.3 s | 11.5 s |
| One on every node, and profilers on the voters | none | 14.5 s | 7.6 s |
| All, and a node's waiting writes share one transaction | none | 15.3 s | 5.2 s |

Each is one start, and they differ in more than the option. The last is likely best, and five voters of four cores bore it.
Its code was `235ce3427`, and it has [since been built properly](journals-together.md). Even with it a start takes 20 s, so 15 s needs fewer JVMs on a machine, or a plan that does not wait for the last one.

## Where the missed goals stand

All figures are of the run above. Floors are by arithmetic from its samples.

| Goal | Measured | Where it goes | Floor of this design | Tried |
|---|---|---|---|---|
| An idle node, 1.5% of a core | 2.3% | Wake-ups in cold code, at over 0.1 ms each: heartbeats, probes and their syncs, and compiling. | About half is heartbeats and probes, and fewer of those would notice failures later. The goal is not shown to be out of reach. | [Idle nodes](idle-nodes.md) |
| The coordinator, 0.3 cores | 0.4 | 0.14 on the network's thread for 4,000 messages a second, 0.18 on fibers, of which 0.10 deciding, and 0.08 in its voter. | About 0.25, without any scan of all nodes. Running counts would reach the goal, and keep each rule in two forms. Not built. | [Events](coordinator-follows-events.md) |
| A link, 50 µs | 73 to 92 | Workers use 20 to 22 cores between passes, which is 50 to 55 µs at this rate. Passes take the rest. | The idle cost alone is 58 µs. It needs idle nodes at 1.2%, or fewer nodes. | As for idle nodes |
| A zone, 15 s | 17.7 | 1.4 s to the plan, 10 until the slowest machine had its ledgers, and 6 for the pass. | About 11 s, had the last node been as quick as nine in ten. | [Journals together](journals-together.md), since |
| All nodes, 15 s | 36.8 | 16 s to the plan, 11.5 for journals, and 9 for a pass in cold code. | The workers used about 9,000 CPU-seconds, which is 18 s of all 504 cores. | [The CPU of a start](the-cpu-of-a-start.md), [polls](polls-that-crowd-out-a-start.md), [journals and images](journals-together.md) |
