# Polls that crowd out a start

## Problem

Sixteen idle nodes that start on one core took 120 to 170 s to publish a fresh window, counted from when all answered. The aim was 90. [Two rounds](the-cpu-of-a-start.md) had blamed the compilers.

This time I summed each thread's run time over all nodes, every 15 s. Such a start took each node 11 CPU-seconds, where one on free cores takes 5. The other 6 were waiting: sessions that were opened and given up,
seals that looked for answers every 20 ms, probes of bookies that seemed stalled, pings, and one or two needless changes of coordinator. Each costs the same in every second, however little of it a process gets.

## The measure was blind

`Starvation` should have stretched the waits for the voters, but it goes by how late a sleeping thread wakes. Linux puts such a thread at the head of the queue, which is also why polls win against work.

| With 60 to 150 threads waiting for the core | Median | Ninth decile |
|---|---|---|
| Late after a sleep of 200 ms | 4 ms | 15 ms |
| The time that one yield then takes | 170 ms | 230 ms |

So the pulse now yields once. `Crowding` takes the median of seven beats, and stretches polls, retries, housekeeping and the waits for voters and bookies by a factor for each 25 ms, up to eight. Below 50 ms nothing changes.

## What each step gave

Each figure is one run on a shared machine, with the ahead-of-time cache unless it says otherwise. Some had a profiler on two or three nodes. The second row should differ little from the first, and so shows the noise.

| | Until all answered, s | A fresh window, s more | CPU-seconds for a node |
|---|---|---|---|
| Before | 43 | 134 | 10.9 |
| The store's and the voters' polls stretched, by the blind measure | 34 | 155 | 11.7 |
| That, G1's flags below, and combined writes | 35 | 147 | 11.2 |
| **That, and the pulse yields** | 39 | 93 | 8.1 |
| The same without combined writes | 44 | 96 | 8.7 |
| The engine's pings, probes and wait for a coordinator too | 28, 29 | 87, 93 | 7.0 |
| The same without the cache | 43 | 127 | 10.4 |
| **Housekeeping too** | 37 | 82 | 7.3 |

On one core G1's refining thread spins while a collection waits, which cost 0.4 CPU-seconds, so it is off there. A small heap also keeps a fifth for young objects, which saved 0.2.

| Not kept | Result |
|---|---|
| Only the quick compiler, before all this | 116 s |
| No replay of profiles, and four times the thresholds, on the fourth row | All answered after 20 s, but the window took 121 s more. Heartbeats cost twice as much when interpreted. |
| No optimising, huge pages or trimming, on the last row | 71 s. Turning the optimiser on later would mean writing a flag that the JVM derives others from. |

## What is left

Of 7.3 CPU-seconds, 2.3 are compiling, 1.1 the main thread and 0.3 the launcher. No other thread has over 0.4. Without the cache the main thread takes 2.8, and the aim is still missed.

**The cost:** a process whose threads queue for 50 ms or more bears with a silent voter, bookie or coordinator two to eight times as long. That ends about a second after the queue does. Crashes are noticed as before.
