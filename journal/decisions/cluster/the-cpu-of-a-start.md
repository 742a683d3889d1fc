# The CPU that a start takes

## Problem

A start of all nodes took each 9 to 12 CPU-seconds without any state, and 44 s on 1,000 nodes. The goal was 15 s. A profile of one empty node gave 46% to the optimising compiler, 14% to the quick one, 14% to the
main thread, and much of the rest to sealing ledgers.

## Compilers

Five empty nodes on four cores were killed and started, once for each row.

| Flags | CPU-seconds for a node | Ready after |
|---|---|---|
| As it was | 10.4 | 13.2 s |
| Higher thresholds for optimising, which only `windlass cluster` had | 7.3 | 9.8 s |
| Not replaying the cache's profiles | 10.4 | 13.9 s |
| Both | 7.7 | 10.8 s |
| No optimising compiler, as a floor | 5.0 | 9.2 s |

Every node now has the thresholds. Rehearsing the cache with them too gave 6.0 to 6.4 against 5.6 to 6.6, so nothing. I had also meant to rehearse with three nodes, but only 320 of 12,600 classes come from outside the cache.

## Codecs and writes

These two were measured only together, and took 7.3 to 6.5.

- Each record's codec spun its three chains of method handles at the start, for every message: a tenth of the samples outside the compilers. Each now waits for its first use.
- By my count a journal's takeover cost the voters about 13 writes, and now about 6. Its claim needs no current read before it, since the write itself fails on an old version. The three holders of a ledger all sealed it, in the same
  order and so at the same time, and now go in random orders. Each then dismissed its request for a check with a write of its own, and now dismisses all in one.

I did not put all of a node's journals into one transaction. Three of the five writes that remain lie behind BookKeeper's client or the seal, one ledger at a time, and one conflict would fail them all.

## Result

Old and new ran alternately, three times each, on a machine whose load was about 100.

| Five empty nodes on four cores | Before | After |
|---|---|---|
| CPU-seconds for a node until ready | 8.3, 8.6, 9.2 | 6.4, 5.6, 6.6 |
| Seconds until ready | 11.2, 10.9, 11.6 | 8.9, 7.7, 8.8 |
| Seconds until fully replicated | 13.0, 12.9, 13.7 | 9.6, 8.5, 9.8 |

**Sixteen nodes on one core still miss 90 s.** They get there with one coordinator and one plan: the cluster was back after 155 s, and its status said so after 209 s. Their starts alone are 100 CPU-seconds, and sixteen cold
nodes that only exchange heartbeats fill most of that core. A profile of one of them showed nothing that stood out.

With 16 nodes on eight cores, as in the run of 1,000, 6 CPU-seconds each are 12 s before any state is loaded. So 15 s there needs fewer JVMs on a machine, or compiled code in the cache. It has not been run again.

## A second round

Runs differ by more than any change does. So each variant ran on one worker of the same cluster, with three partitions each, and all met the same machine.

| Variant | CPU-seconds until fully replicated | Idle a minute later, ms a second |
|---|---|---|
| A rehearsal of three nodes that start again | 4.2 | 29 |
| **That, with the nodes' own thresholds** | 4.4 | 24 |
| No replay of the cache's profiles | 3.5 | 31 |
| No optimising compiler, as a floor | 3.3 | 23 |
| No huge pages; the serial collector; less inlining in the quick compiler | 4.1; 4.0; 4.0 | 27; 25; 28 |

Replaying no profiles looks best, but is a loan. In the first 20 s of load that node's compute and network threads took 30% longer. So the profiles stay.

Three changes were in all variants, and were not timed by themselves. The figures are their shares of the earlier profile.

| Change | CPU-seconds before |
|---|---|
| A record's codec is one generated class. Chains of method handles took dozens. | 0.18 |
| Jetty no longer starts JMX to learn the size of a reference. | 0.08 |
| A store reads its ledgers' records a hundred at a time, and each open ledger has one holder that seals it first. | part of 0.8 |

**The gain is a sixth, and not the third that `889e9054b` claims.** I had taken that from runs with fewer partitions. Eight nodes with eight partitions each took 6.1, 6.1 and 6.2 CPU-seconds until ready before, and 5.2 twice after.
With the [frequent looks at thresholds](../ingest/lukewarm-code.md) that came since, they took 6.2, 6.2 and 5.7. Nodes under 1 GiB gain nothing by those, and no longer have them. Larger ones so start no cheaper than before.
Making the cache takes 35 s in place of 18.

**A node that comes back** to four local nodes with one-second windows took lags of 50 ms to 550, 199, 104 and 95 ms. They were then about 70 ms for ten seconds, but for one of 236. That is one run, and nothing else was built for it.

**Sixteen nodes on one core still miss 90 s.** In four runs a fresh window took 120 s or more from when all answered, on a machine whose load was 80 to 140.

| Tried there | Result |
|---|---|
| A least size for the young generation | Starved pauses miss their goal, so G1 had shrunk it to one region and collected 75 times. The flag saved 8 of 150 CPU-seconds. But the voters held a second election in four runs of six, and in none without it. We suspect that those pauses are what shows `Starvation` that the process is starved. Not kept. |
| That, and no replay of profiles | 159 and 179 s |
| That, and no optimising compiler | 98 s, so no choice of compilers is enough. |

The larger cause turned out to be [polls](polls-that-crowd-out-a-start.md). Mapping images [does not pay](journals-together.md#mapping-images-does-not-pay).
