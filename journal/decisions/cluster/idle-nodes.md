# What an idle node costs

## Problem

A thousand idle nodes used 49 cores. The goal was 1.5% of a core for each, from 5 to 8%.

I read each thread's run time and wake-ups from `/proc/PID/task/*/schedstat`, and profiled one node. No piece of code stood out. A worker woke 450 times a second, and on this shared virtual machine even a thread that
only reads the clock costs 60 to 120 µs a wake-up. Code that runs four times a second is out of every cache by then, and much of it is still interpreted. So wake-ups are the measure, and they do not depend on the machine.

| Thread of a worker | Wake-ups a second | Why | Now |
|---|---|---|---|
| carriers of virtual threads | 150 | Each fiber that woke took one carrier and signalled another. Sixteen journals and eight standbys each had a timer of their own. | 24 on `fibers`, and 14 |
| the JDK's timer | 96 | It wakes when a timer is set, when it fires and when it is cancelled. | 10 |
| network | 54 | heartbeats, probes, and each standby's question to its owner | 29 |
| compute | 28 | Every partition was settled every second. | 5 |
| disk probe | 21 | five syncs a second | 10 |
| the watch on stalled writers | 11 | It ticked with nothing to watch. | 0 |
| two watches on pauses | 9 | The voters' patience and the HTTP server each had a thread. | 5 |

## What each step gave

Seven local nodes, of which two are workers, with eight partitions each. The steps were measured at different times, so only their wake-ups compare.

| Step | A worker's wake-ups |
|---|---|
| Before | 448 to 462 |
| One thread carries all fibers and their timers | 339, in a run in which one node hung |
| Housekeeping shares a wake-up and skips partitions at rest; one pulse; no ticks for idle writers; directives are answered on the network's thread; idle standbys ask every 5 s | 214 |
| Probes share syncs; no timer for a compute task that finds a thread; the index is polled without a virtual thread | 171 |

The standard work also stops after an eighth on a processor that is clearly fast, which took it from 1.7 to 0.55 ms a second.

Old and new then ran side by side on the same three cores, and were measured for 40 s, 150 s after their start. The machine's load was over 100.

| Milliseconds of CPU a second, and wake-ups | Before | After |
|---|---|---|
| A worker | 54, 448 | 30, 171 |
| A voter | 78, 799 | 54, 508 |
| The coordinator | 115, 947 | 74, 499 |

**The goal of 15 ms is missed.** Of the 30, 11 are on the network's thread, for four heartbeats and eight messages of probes. Fewer would make failures slower to notice. Five are for polling the voters, which a node of a
thousand does a tenth as often, and three for compiling, which fades. A voter's extra is ZooKeeper's own pipeline of a dozen threads, for the lease and the glances at it.

## What went wrong

**The first carrier was a `ScheduledThreadPoolExecutor` of one thread,** and one node of seven fell silent for good within a minute. A fiber that sets a timer may wait for that executor's lock, and is resumed by a task
for that same executor. The thread that wakes it then queues for the lock behind it. `fibersThatSetTimersWhileOtherThreadsWakeThemNeverHang` hung at once on that version, so the carrier now takes no lock. I had at first read the silent
node as noise in my measurement.

A virtual thread inherits its parent's scheduler. One that a fiber starts, such as the rest of an HTTP call, would have run on the one carrier and held up every fiber. Those go to a pool of their own.

A timer's callback now runs on that carrier too, so it must take no monitor that a fiber takes. I had seen that `LatestWindow` has such a callback, and wrongly judged it harmless. It made windows late on a single node, until 8fd151d21.

I expected the single carrier to save most of the CPU. It saved a quarter of the wake-ups and under a tenth of the time: the cold code that a wake-up runs costs more than the switch.

Moving the housekeeping by some milliseconds broke two simulated tests. One showed a real fault, which also struck 2 seeds of 16 before: a step of spilling could take the last bytes of a disk, so that its node lost its partitions, freed the room,
and got them back for ever. The other test filled a node until it looked 85% full, and passed only if unspilled pages made it look so just before a table doubled.

## Not done

| Option | Why not |
|---|---|
| Fewer heartbeats or probes while idle | A failure would be found only once a window needs the node. |
| ZooKeeper's watches in place of polls | Sessions are thrown away at the first doubt, and the polls already thin out with the cluster's size. |
| One measure of starvation for everything | The process now has one, `Pulse`, which the voters' waits and the HTTP server share. The coordinator's patience is about other nodes, and a client's strain about the voters' answers, so neither can be read from it. |

## Later

The timer of the probes also measured a node's stalls, which was why they were spread over the second. Stalls now come from `Pulse` too, and the four probes go at once, as often as before. That was not timed by itself.
A [better rehearsal](the-cpu-of-a-start.md#a-second-round) gave 5 ms of 29. Side by side, two minutes after their start, a worker took 24 ms in place of 31, a voter 48 in place of 59 and the coordinator 62 in place of 76. A worker woke as often as before.
[A thousand workers](a-thousand-nodes-again.md) took 23 ms each just after their start, so the goal is still missed.
