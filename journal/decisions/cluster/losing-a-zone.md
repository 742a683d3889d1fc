# What the loss of a zone costs, and what shortened it

The goal was lookups within 2 s and fresh answers within 5 s, on six local nodes in three zones. All runs shared four cores of a machine whose load was 55 to 125 on 32, so they are single runs
of starved processes. `docs/zones.md` has the method and the last figures.

## The first run

At 20,000 links a second, a killed zone cost 2.6 to 5.7 s from acknowledged to readable, and a paused one 10 to 12 s. Half of that was my own reader, which waited for a window on a paused node. The nodes' own
record said 4.9 to 6.7 s. The reader now asks for the latest window every 10 ms.

Two real causes showed in the logs.

| Cause | Change | By itself |
|---|---|---|
| The zone held the coordinator. The voters waited 1.8 s for it, and its successor then 2 s more for the zone's other node. | If only the predecessor's zone is silent, the successor gives all of it up as soon as the predecessor. | From the election to the new plan: 2.0 to 2.2 s before, 0.4 to 0.7 s after, in three and two faults. |
| After each return about half of the standbys were evened out, one at a time, and each move dropped the old standby first. | The old one follows until the new one is as warm. | `partitions_without_standby` had stayed above 0 for up to 140 s. It is now 0 when the cluster is fully replicated. |

I did not give up a silent zone sooner than a silent node. A whole zone that is late is as likely to be a starved machine.

## What is left

With the cores saturated, lookups still waited for the failover in two pauses of three, for 3.1 and 6.4 s. I took the moving standbys for the cause, and it happened again after that was mended. I then had the old standby stay until the new one
is in memory, and not only on disk. The next run had no slow lookup in four pauses, but it also had a quarter of the partitions and less load, so I cannot say which helped. A starved node puts off loading its standbys, which fits both.

The one pause that still missed 5 s, at 5.3 s, took the coordinator and the zone that had led the metadata. In an earlier such fault the two elections ran one after the other, and took 3.7 s.

A client's first batches were late in these runs, all made in its first 0.4 s: a cold JVM took longer than the 200 ms of grace to hand them over.

## A machine as one thing

On 1,000 nodes one slow machine made 19 plans in 18 s. Nodes with one host in the list now count as a machine. When one is found slow and most of the others have lately looked so, all go in that plan, and each waits up to 10 s for the others before it returns.
In the simulation, four nodes that turn slow a second apart cost one plan each way. Leaving took four before. Without zones, standbys also keep off their owner's machine. Neither has run on real machines. A crash of a machine can still cost several plans,
a tenth of a second apart, since waiting to gather them would make noticing slower.

## A zone that is cut off

`scripts/check-cuts` cut a zone off from five nodes in network namespaces, five times in two runs. Every answer was exact, and no verdict took over 6.5 s. But its senders are plain ones, and windows waited for their retries for 42 to 79 s.
A cut has not been timed with named writers.

## Again, once reports came only on change

The same six nodes at 4,000 links a second, with the machine's load at about 120, one fault each. From acknowledged to readable took at worst 1.6 and 2.5 s for a killed zone, and 3.6 and 4.2 s for a paused one. Lookups took up to 0.3 s,
and up to 1.4 s while a killed zone returned. No link was late during a fault or a return. 4,300 were outside the measured spans, and I did not keep their times. In a second run without faults the only late ones were the
cold client's first three batches.

## At the release

With the changes up to `1f634bd20`, a zone of six cost 1.7 to 3.8 s in four faults, and lookups at most 0.34 s. Two nodes of ten on the same four cores cost 5.0, 5.2 and 7.8 s, which misses 5 s and is worse than the 2.9 to 3.6 s of before.
Those ten young JVMs took 2.0 s without any fault, so the cores were short. I did not run old and new in turn, and so cannot rule out that [stretched waits](polls-that-crowd-out-a-start.md#what-is-left) had a part. No link was late, and every window's count was right.
