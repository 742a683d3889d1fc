# When a zone returns

## Problem

On fifty machines with 2.5 billion accounts, a zone's loss cost a p99 of 6.4 s, and its return 12 to 15 s. Up to half of the standbys were also copied again.

## New copies

Handovers took any partition of the busiest node, with or without a copy at the taker. A node that returned so got those that it had been the standby of, unevenly, and the standbys were then evened out by copying.
Further copies were made while the zone was away, only to be undone.

Moves that need no copy now come first, and among those the partitions that moved last. The stored plan already says which those are, so a new coordinator knows too. Other moves wait for 60 s after a loss, unless a node has under half as much.

| New copies in the simulation, one seed | 6 nodes, 48 partitions | 18 and 144 | 50 and 135 |
|---|---|---|---|
| Before | 19 | 43 | 35 |
| Latest moved first | 0 | 22 | 45 |
| That, and waiting; this row's cluster had also settled for longer | | 21 | 2 |

I suppose that the 21 come from swaps while the zone was away, which are not undone. My first runs showed no gain at all: an owner keeps no files of a journal under a megabyte, so it has nothing to return with.

## Cold processes

A paused node got its partitions back without any lag, and a restarted one with 5.6 s. So it is the new JVM, and not the move. While loops are busy and frequent, a new process now runs one partition for 10 s first.

| Four local nodes on four cores, 400,000 links a second, one return each | Lag before the handover | Worst after it |
|---|---|---|
| All at once | 1.1 s | 3.3 s |
| One partition first | 1.3 s | 1.5 s, and 1.7 s by the time that it had all |

At 120,000 links a second the loops did not count as busy, and a return cost 1.0 to 2.0 s. My first rule also applied to loops of 28 s, where it cost a whole further window, and a test found that.

The zone's handovers had also taken three plans in four seconds, each undoing the same pass. Once the wait of 30 s was over, every straggler got a plan of its own. That wait now begins again with each plan.

**Not mended:** windows were also 11 s late as the sixteen processes joined, before any handover. They were loading images on both cores, and probably slow as bookies. None of this has been timed on those machines again.

## A plan for each crash

Machines that are killed over a second cost up to twelve plans. I did not gather them. A standby is in another zone, so no early plan gives work to a node that is about to fail, and its takeovers run while the rest die.
In the simulation, sixteen crashes 60 ms apart took 17 plans, and the window came 0.27 s after the last. When all crashed at once it came after 0.35 s. The real crashes lay up to 0.3 s apart, so gathering them would add at least that much.
