# The tail of lookups is the wait for a core

## The problem

At 250,000 lookups a second, twelve nodes on one machine had a p99 of 14 to 21 ms against a goal of 10, and up to 118 ms around a fault. [The last entry](the-tail-of-lookups.md) blamed the loop and the collectors in equal parts.
On twelve real machines a lookup took [ten bare round trips](../testing/the-whole-target-on-twelve-machines.md).

**On one machine the goals for the tail now hold in two runs of three, if the nodes may use a real-time priority. Between machines the median is still ten round trips.** I do not know why the other run was slower. [Performance](../../../docs/performance.md#lookups) has the present figures.

## Where the tail comes from

The nodes had 24 cores of a quiet 32-core AMD EPYC virtual machine, and the client had eight. A script changed the threads' scheduling from outside, between steps of 6 s. Each row is one run of `1320e31f`.

| p99 in ms | Ordinary threads | Slices of 0.1 ms, and the rest at niceness 10 | Real-time for lookups, the collectors and the client |
|---|---|---|---|
| As it was | 17; 19; 16 | | 9.1 |
| ZGC in the client | 31 | 18 | 13.1 |
| ZGC in the nodes too | 19; 16 | 12; 13 | 8.0 |
| Heaps of 2 GB, and ZGC in the client | 15 | 13 | 7.5 |
| Only 1,000 links a second, and ZGC in the client | 13; 13 | | 11.7 |

The table leaves out the step after each real-time one, which had 24 to 49 ms, one first step with 119 ms, and the steps in which the client fell behind (see below).

- **It is not the collectors.** ZGC removed the nodes' pauses, and left the p99 where it was.
- **It is only partly the loop.** A hundredth of the links still gave 13 ms.
- **It is the scheduler.** The nodes used 9 of their 24 cores, yet the 20 threads for lookups waited for a core for 1.6 s in each second. With a real-time priority they waited for 0.03 s, and a collection's pause fell from 8 to 5 ms.
  My guess is that Linux does not count a halted virtual core as idle, and so queues a woken thread behind a running one. I have not shown that.

## Options for the priority

These are steps of 5 or 6 s in two runs, after the changes below. Only the nodes' threads were changed: those for lookups, and the collector's.

| | p99, ms | µs for a lookup | Their wait for a core, s in a second |
|---|---|---|---|
| Ordinary | 14, 15, 16; 14, 14, 13 | 23 to 27 | 1.6 |
| Niceness -19, and slices of 0.1 ms | 14, 12; 10.5, 9.2 | 22 to 26 | 1.0 |
| **`SCHED_RR` at priority 1** | 9.1, 10.0, 13.0; 8.0, 8.5 | 20 to 26 | 0 to 0.2 |

The steps ran in that order, so the later rows also had warmer nodes. Niceness needs a privilege too, and gains about half as much. So `LookupPriority` uses real time, within these bounds:

- **A flood cannot starve the node.** Once a second a thread of higher priority adds up what the threads have used. Above half of the node's cores they become ordinary for 5 s. A node with one core never raises them.
- **A quiet node is as before.** The threads are raised only once they use a tenth of a core, and until 30 s after that.
- **Threads that they start are ordinary,** by `SCHED_RESET_ON_FORK`.
- **One risk is left.** Netty's queue of tasks spins while a producer is between two of its instructions. A raised thread that took the producer's core just then would spin until Linux moves the producer to another core. I know this from the queue's design, and have not seen it happen.

Without the privilege nothing changes. The systemd unit grants it, and the Kubernetes example does not.

## Cheaper steps

These four went in together (`b5f94efa`), and **were not timed apart.** The shares are from a profile of the thread that walks, on five local nodes.

| Change | Its part before |
|---|---|
| A partition keeps its tables open from one step to the next, until a writer reshapes it | 7% of the time, and 8% of the garbage |
| A step loads the index lines of all its keys at once, and then their rows | Finding ids was 11% |
| A voter's answer leaves in one packet with the rows that came with the question | Up to 5 of an asking node's 27 packets in a tick |
| Arrays of tickets get about the room that they need, and late rows are looked for only in batches that may have one | 9% of the garbage, and 2% of the time |

The walking threads went from 5.4 to 5.8 cores to 4.3 to 4.6, with the priority. That compares runs on different machines of one kind, and not runs in turn.

**HTTP's 45 µs is still missed.** A lookup takes 48 to 52 µs, of which the HTTP threads have 28 and the walking threads 20. The second figure did not move. A tick there has only 30 ids, so I take it for the fixed cost of packets and wake-ups.

## What failed: spilling over to a second node

When a client's node fails, the next node gets two clients and falls behind. So `e707d549` had the Java client send new lookups to the next node whenever its own was 10 ms behind, and the next less than half as far.

| p99, ms | Without | With |
|---|---|---|
| Calm, in neighbouring steps | 13 | 16 |
| Calm, in two runs that had it from the start | | 9 to 28 in five steps, and 105 to 2,900 in six |
| A pause | 18; 9.3 | 44, 63; 110, 109; 1,839 |
| A kill | 27; 27 | 94, 51; 124, 456; 385 |

The victims differed, and one of the runs with it had the client that collapses (below). Still, the loss is plain, and `99f00a59` took it out. I think it feeds itself: each node that starts asking adds 22 packets to every tick, some have never compiled that code,
and a slower cluster makes more clients spill. I had landed it on reasoning and mock nodes alone, since my four cores could not show it.

**The benchmark's client collapses easily.** With short slices, with ZGC or with a real-time priority, its two sending threads sometimes fell seconds behind. Its threads also wait 1.4 s in each second for a core, so a part of the p99 that is left is the client's.

## Between machines

A batch's longest walk has three steps, and 1% of the rows need the third. That is from a count in a small `bench whole`. So a lookup waits in turn for:

1. the client's trip to its node and back;
2. the end of the running round of the voters, since a batch begins with the next round;
3. three steps, each for a tick and then for the slowest of eleven nodes;
4. all earlier lookups on its connection, since replies keep their order.

The third is the largest where hosts take the cores away. `StutteringLookupsTest` simulates that, with the shares of stolen time of a real run. One seed, for 2 s:

| | Median; p99, ms | Messages for a batch |
|---|---|---|
| As it was | 14; 77 | 31 |
| A late node is avoided for 500 ms and not 50 | 13; 57 | 33 |
| The other holder is asked after 4 ms, and not after four usual times | 12; 58 | 32 |
| Both holders are asked at once, for the 16 deepest rows of a tick | 11; 60 | 38 |
| Both are asked at once for all rows | 8; 46 | 41 |

The last was kept, but only while answers usually take longer than a tick, for batches with as many ids as there are nodes, and up to 256 rows in a tick. With those limits a run of 1 s went from 15 and 91 ms to 10 and 45.
On one machine it made no difference in five steps. Asking sooner was left out, since [it had been far worse](the-tail-of-lookups.md#what-was-tried) where all nodes are short of cores.

**Real machines did not confirm the gain.** At 32,000 lookups a second the median was 22 to 37 ms before and 27 to 37 after, while that of a bare trip rose from 2.1 to 2.9 ms. At 250,000 it went from 67 to between 43 and 53 ms, and the p99 from 443 to between 95 and 168.
That is one run each on different hosts, and the second also had the priority, the cheaper steps and the spilling. The profile shows that both holders were asked. So the simulation lacks something. It stops whole machines, where hosts delay each thread that wakes.

## A slow cluster refused lookups

`aClusterThatIsSlowForAllRefusesNoBatch` passed only by its seed. A batch counted as stuck once a batch that began 200 ms later had ended. When every message takes 100 ms or more, that happens by chance, and one refusal then marks a partition as stalled for the others.
Now neither that nor holders that seem unwell count while most answers are slow (`97562638`). With messages of 140 to 180 ms, seven of eight runs had refusals before, and none of eight after.

## Next

1. Trace single lookups on real machines, with the time at each thread. Ten round trips are still not accounted for by measurement.
2. Let a batch begin to walk before the running round has ended. That saves up to one trip.
3. For deep rows, let a holder pass the row straight on as well as back. That saves a leg and a tick for each further step.
4. For HTTP, send answers on their question's connection, which saves the bare acknowledgements, and try longer ticks when they have few rows.
