# Leaving a node that has stopped, and where the time goes after a failure

## Problem

A window waits for a writer's last verdict, so the writer's own time-out sets the lag. With 4 s for an attempt, every pause cost 4 s, although the cluster had moved on after 2.

All figures are from `windlass bench fresh`: six local nodes, 50,000 links a second, one-second windows, and a victim away for 5 s in every 10. "Load" is the load average of a shared 32-core machine.

## Options

| Option | Against it |
|---|---|
| A time-out of 300 ms | A cluster that is slow from load gets every batch again and again. A long line never finishes. Not built. |
| A second copy to another node after 300 ms, with the first left running | It doubles the load just when acknowledgements are slow. And most batches that wait after a pause are in a healthy node, waiting for the paused one. Not built. |
| Ask a quiet node whether it lives, and leave it if that is silent too | Chosen. Any reply from the node counts, so a busy client sends no probes. The times follow those of recent replies, and double with each attempt. |

A node that lives may be cut off from the others, so a batch also leaves after 1 s in any case. What that gains was not measured. It is the likely cause of most of the 3% of requests that are retried under pauses.

## What each change gained

| Change | p99 until readable, with pauses | Acknowledgement p99 | Conditions |
|---|---|---|---|
| Always wait 4 s (the commit "For comparison: wait the whole time-out at a node that has stopped") | 5.43, 6.18 and 18.45 s | 4.03 to 4.09 s | alternately with the next row, load 108 to 216 |
| Leave a stopped node | 3.51, 3.66 and 5.78 s | 1.70 to 2.00 s | load 138 to 185 |
| The same | 2.77, 2.96 and 3.03 s | 1.57 to 1.62 s | an idle machine, alternately with the next row |
| Also do not wait out a 503's `Retry-After` of a second (`752ee5fc`) | 3.04, 3.13 and 3.52 s | 1.59 to 1.73 s | taken back |

The machine was overloaded for the first two rows, so only their acknowledgement times compare well.

We tried the last because a reader had twice seen a window 0.6 and 0.8 s after it was published, around a killed coordinator. With kills it gave 1.14, 1.35 and 1.70 s against 1.12, 1.24 and 1.64 s, and
with pauses it retried more. It may still matter where a failover makes all nodes refuse for longer.

## What failed

The first build gave 5.26 s: some verdicts still took the whole 4 s. It left a node only if another was in good standing when the attempt began, and it had marked them all as silent, for two reasons.
A batch that left a live node after 1 s counted against that node. Mending that, and looking for another node all through the attempt, gave 3.35 s in one run. And the probe was `/health`, which may ask the coordinator, so a paused
coordinator made every node look stopped. It is now `/live`.

## Where the time goes

| Stage, on the idle machine | After a kill | After a pause |
|---|---|---|
| The window's own length, for its first link | 1 s | 1 s |
| From the window's end to its last verdict | up to 0.54 s | 0.9 to 2.2 s |
| From then until it is closed, with the client's 50 ms of slack | 0.06 s, or up to 0.6 s for a new coordinator | 0.06 s |
| From closed to published | 0.1 to 0.4 s | under 0.15 s, or up to 1.25 s if the verdicts came before the failover |
| From published to shown | 0.05 to 0.14 s | 0.05 s |

With no fault the floor is the window and the slack, 1.05 s, and we measured 1.12 s. After a pause nearly all of the rest is the coordinator's patience with a silent node, 1.25 to 2.25 s. We left that alone, since
a shorter one moves partitions off nodes that only collect garbage. Clients and peers know of a stopped node after 0.3 s, and telling the coordinator is the next thing to try.

Plain senders with a second of grace, in one run at load 49, had 17 s with pauses and 20 s with kills, nearly all of it waiting to close.
