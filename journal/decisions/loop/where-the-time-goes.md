# Where the time goes

## The question for many machines

On one 32-core machine a link is readable within 1.05 s at the 99th percentile. Twelve eight-core machines needed 3 to 6 s for a million links a second, while half of their cores were idle.
One machine has no network and no other tenants, and cannot hold 2 billion accounts. So only separate machines can tell: **which step of a window takes that time, which machines do the others wait for, and why?**
Twelve machines answer that for the target's rates. Fifty, which have the target's 400 cores, are the fewest that we expect to hold the brief's 2 billion accounts.

## The runs

Each is one run of 0.6.0 with only the trace of `68026fcc` added, read by [`bench timeline`](../../../docs/benchmarks.md#where-a-windows-time-goes). The nodes were virtual machines with eight cores and 32 GiB, in three zones, without TLS.
Their hosts have other tenants, their processors differ by up to a factor of two, and their network is a tunnel that runs on their own cores. Four more machines each ran a share of this:

    windlass bench whole --accounts N --preload-links 24000000 --links 1000000 --lookups 32000 --hub 3000000 --warm-up 45 --windows 30 --connections 4000

That is a million links and 32,000 lookups a second in one-second windows, and 1,020 removals a second that cut only small pieces.
A script on each machine read `/proc` every second, timed a datagram's round trip to the next machine, and timed a sync of 4 KiB.

- **Twelve machines, 384 million accounts.** All 40 million answers were exact, and no link was late.
- **Fifty machines, 2 billion accounts:** the brief's size, at the target's rate of links. The target's 10 billion accounts do not fit their disks.
  **The answers of this run were not checked,** and the clients gave no figures. They check and report at the end, the cluster was over 80 s behind, and our own time limit ended them first. Its figures come from the nodes' traces alone.
- **Twelve machines again,** with 128 million accounts and no removals, at rising rates. All 36 million answers were exact, and no link was late.

## The table

These are the 60 calm windows after the warm-up. Steps are in milliseconds after the window's end, in the median window.

| | 12 machines, 384 million accounts | 50 machines, 2 billion accounts |
|---|---|---|
| **Until it is published: median; worst** | **218; 439** | **6,240; 15,940** |
| **The limit,** as counted below | **33** | **40** |
| *When half of the nodes, 90% and the last had…* | | |
| heard of the close | 41; 42; 43 | 240; 249; 265 |
| logged all input | 41; 43; 44 | 240; 250; 283 |
| begun the window's last pass | 84; 86; 86 | 3,611; 3,617; 3,652 |
| passed its last barrier | 177; 178; 178 | 5,921; 5,940; 5,961 |
| finished it | 179; 179; 180 | 5,929; 5,955; 5,994 |
| synced its changes | 196; 198; 198 | 6,064; 6,133; 6,193 |
| heard that it is published | 217; 218; 218 | 6,231; 6,236; 6,240 |
| *A node's time in passes, for each window of 1,000 ms* | 944 | 932 |
| computing supersteps, finishing and encoding | 23% | 7% |
| waiting for the last node at a barrier | 37% | 75% |
| messages under way | 33% | 13% |
| waiting for the disks | 5% | 4% |
| waiting for the standbys | 3% | 1% |
| Passes; supersteps, for each window | 3.5; 63 | 0.45; 3.7 |
| *The median machine's cores* | | |
| in programs; in the kernel; waiting for the disk; idle | 18%; 25%; 2%; 52% | 9%; 17%; 1%; 61% |
| taken by the host: median machine; worst | 1%; 4% | 13%; 55% |
| A bare round trip on the median machine: median; p99 | 2.8; 10.5 ms | 3.2; 27 ms |
| Its p99 on the worst machine | 12.5 ms | 203 ms |
| A bare sync on the median machine: median; p99 | 0.5; 2.1 ms | 0.6; 6.4 ms |
| *Single requests, by the four clients* | | |
| From acknowledged to readable: median; p99 | 0.69 to 0.76; 1.21 to 1.34 s | not reported |
| An acknowledgement: p99 | 40 to 87 ms | not reported |
| A lookup in the first 30 windows: median; p99 | 15 to 18; 43 to 99 ms | not reported |

**The limit.** By [the floors of its stages](../ingest/each-stage-and-its-floor.md), a link needs 0.3 µs of processor time, and about 0.6 more for the link store. So a window needs 9 ms on 96 cores, and 2.5 on the 360 that own partitions. Its chain of messages has eight round trips: half of one for the writers' marks,
one to store the close, half for the order to run, three for six barriers, one to store the changes, half for the reports, one for the commit and half for the news of it. A barrier among 45 nodes has two hops, which makes eleven.
Three syncs add 2 ms. A link also waits for its window to end, so "readable" cannot have a p99 under 1.03 s.

Twelve machines take 6.6 times the limit, and fifty take 156 times.

## Why the last ones were last

A barrier makes all nodes leave together, so the steps above show almost no tail. It lies inside each superstep, in "waiting for the last node".

- **Twelve machines, calm:** no one node. The three that were waited for most had 22, 20 and 15% of that wait. The first owned partition 0, which leads each repair. The second was a slower machine: the cluster found that it took two to two and a half times as long as the others for its work, and gave it fewer partitions.
  Without removals the loop computed for 81 ms of each window in place of 216, but was no sooner published (279 ms). One host took 21% of its machine's time in that run.
- **In a burst of 2.2 million links a second:** that slower machine, with 61% of the wait. Windows were published after 645 ms, and the worst after 1.3 s.
- **Beside the hub's removal:** more work for all, and the slower machine had 70% of the wait. In the slowest passes it computed for 90 to 245 ms in each of 15 or 16 supersteps, and another node for 40 to 85. The coordinator had granted those passes no spare time.
  Windows were up to 19 s late, and the hub took 37 s.
- **Fifty machines:** slower machines. The five that were waited for most had 45, 16, 8, 5 and 5% of the wait, and the hosts of four of them took 40 to 55% of their time. A dozen machines lost over 30%.
  The cluster set two of them aside as slow during the warm-up, and took each back within 14 s.

So the machines mostly wait. Adding machines made it worse, since a superstep meets the slowest host of 45 and not of 12.

## At the limits

Twelve machines without removals, with each rate held for 30 s:

| Million links a second | 1 | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| From acknowledged to readable, p99, s | 1.4 | 1.3 | 7.3 | 20 | 52 |
| The median machine's idle time | 56% | 50% | 43% | 42% | 38% |
| The most that one host took | 21% | 3% | 25% | 47% | 38% |
| Passes in 30 windows | 112 | 117 | 64 | 30 | 30 |

The cluster fell behind with two fifths of its cores idle. One machine lost up to half of its time to its host in those phases, and had 40 to 71% of the wait. So this is the limit with one slow machine, and not that of the design on good ones.

**Why lag does not come back.** An earlier run had stayed late for five minutes after a burst, and nobody knew why. On twelve machines the lag did come back this time. On fifty it rose to 92.5 s, which **breaks the brief's 90 s**,
and it was still 84 s four minutes after the burst. The traces show two causes:

1. **A backlog hardly shares its passes.** Waiting windows share one loop only up to 100,000 links for every two nodes (`Committer.batchRecords`). That is three of these windows on fifty machines, and one on twelve.
   A pass over three windows took about 2.6 s, of which 7% was computing. So the lag fell by only a second in ten or more, although the cores were 60% idle. The same cluster had loaded windows of 24 million links in about 4.4 s each.
2. **A repair lengthens passes that have no spare time.** A pass had 8 supersteps without it, and 30 to 46 with it. At 100 to 280 ms each, such a pass took 4 to 13 s for two windows. Each change of the plan then started the repair again.

## Where the processor time goes

These are samples of all twelve nodes for 20 s, in the calm phase, sorted by the rules of `bench cpu` after taking out repairs and lookups. The nodes used 25 cores. The tunnel's process took 7 more.

| Lookups | Repairs | Ledgers | Messages between nodes | HTTP and decoding | Coordination and voters | Compiling | The loop, the link store and the rest |
|---|---|---|---|---|---|---|---|
| 28% | 15% | 16% | 11% | 8% | 7% | 3% | 12% |

So 32,000 lookups a second cost more than twice as much as the loop for a million links.

## What follows

In the order of the expected gain. None of these is built yet.

1. **Let a backlog share one loop as far as memory allows.** A pass's cost is mostly fixed, so ten windows in one would catch up several times as fast.
   Raising the coordinator's bound alone would not do. By the code, the one partition that solves a shared loop takes 512 edges for each partition of the cluster (`Strategy.solverEdges`), which is the new links of about two of these windows on fifty machines.
2. **No window waits for a repair.** It may add neither supersteps nor long ones to a pass that is late.
3. **Have fewer barriers.** Twelve machines pass 63 for each window, and 38 without removals, where six would do. A window's last pass waits 40 to 110 ms for an early one to end.
4. **Get round a slow machine.** Its standby could run the same superstep, or it could stay aside for as long as others have idle cores.
5. **Gather lookups, and share the ledgers' appends,** which are the largest parts of the processor time.

## Wrong guesses

- We first took the node that the others waited for in the burst for the owner of partition 0, and so blamed the design for giving it more work. The logs showed that it was the slower machine.
- We expected the 3 to 6 s of the earlier run on twelve machines. The same code took 1.2 to 1.7 s here, also through a kill. Its hosts had taken 3 to 42% of the machines' time, and these took 1 to 4%.
  **A figure from such machines means little without the time that their hosts took.**
- We suspected the syncs, since over half of the work is in the kernel. Waiting for disks is 4 to 5% of a pass. Of the 2 cores that a machine spent in the kernel, only 0.7 were in the node's process.
