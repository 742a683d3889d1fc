# A machine as one thing

## Problem

On 63 machines of 16 nodes, one that lost 45% of its time to its host kept its full share, and set the pace of all. In 95 of 409 samples `blocked_by` called some node far slower. And nodes that crash or return
some tenths of a second apart each cost a plan, which undoes the running pass. All that follows has run only in the simulation.

## Leaving and returning

| Option for a failure | Verdict |
|---|---|
| Wait a fixed time for further failures | Every single crash would be slower. |
| Drop the whole machine with its first node | One crash would move sixteen nodes' partitions. |
| Ask the machine's other nodes at once, and plan when each has answered or failed | Chosen. A single crash costs one more round trip, and the wait ends after two rounds. |

Four nodes that crashed 60 ms apart cost four plans without it, and so did their return 2 s apart. Each is now one.

Zones do not get this: every crash would wait for the slowest of a third of the cluster.

On the way back only the handovers wait, for up to 5 s after the last node joined, and only while the machine has others missing. Holding the nodes out of the plan would have kept them from serving.

## Somewhat slow

| Measure | Verdict |
|---|---|
| The standard work | Processors differ more in their checksum instructions than in their speed, and a millisecond a second seldom meets a stolen slice. |
| Time in loops, for each partition | A hub looks just the same, and would be passed from machine to machine. |
| Time in loops for each row of messages, for machines with a fair share of the rows | Chosen. |

Handovers then minimise the largest product of partitions and slowness. With three partitions each, a machine must be over a third slower before a move helps, since some other node then has four.

Two things were wrong at first. I judged nodes for their share of rows and machines for their pace, so one node of a machine could miss the verdict and keep the wrong number. And a machine with fewer partitions has the same fixed costs
for fewer rows, so it still looked slow once it was fast. Nothing tells the two apart but trying, so it gets its share back on trial, ever more seldom.

A new coordinator at first forgot all this, and handed the partitions back. The voters now get it with their directives. It is not stored, since a start of all nodes may be on other machines.

## Blame

A node that merely looked slow was named whenever any window was under way. It is now named only if it has not done its part, and at least half of the owners have, or have been waiting for a while.

## A cut between two zones

More than four nodes' worth of broken links counted as congestion, for a minute. But congestion does not keep to one border. If one zone has exactly one end of every broken link, that zone now goes. All of it goes, since
with relays most of its nodes have had no call across the cut yet, and each would cost another plan.
