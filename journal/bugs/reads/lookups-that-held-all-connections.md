# A few stuck lookups held all of a client's connections

**Seen.** On 50 machines, lookups queued for 10 to 11 s after a node or a zone was killed. Locally, some waited 6.4 s for a paused zone.

**The first guess was wrong.** We suspected nodes that were starting, but those refuse at once. The clients had repeated no more tries than when calm, so their connections must have been waiting.

**Two causes.** The first is inferred from the logs, which do not say which copies were in memory. The second is a sum that the simulation confirmed.

1. *Some partitions had no copy that could answer.* In both faults a sick machine also stalled, for 10 s and for 7 s. Before the kill, it had been handed its partitions back 2 s earlier. A former owner drops its copy, and
   loads it again as a standby. That was upkeep, which waits while windows are late. With a probe on six local nodes, former owners stayed without their copy for 9 s and more after two of three handovers.
2. *A lookup waited 6.6 s for such a partition.* One of 400 is on the way of about one lookup in fifty. At 3,750 a second, those hold 500 connections, which was all that the client had.

**Fixes.**

| Change | By itself |
|---|---|
| Two lookups on a node may wait. Others get a 503 after five tries, and after one if their partition has just failed another. The same goes for a node that hears no voters. | In `StalledLookupsTest`, 12 connections ended 0 of 100 lookups in half a second. They now end over 90. |
| The Java client does not pause a node for a lookup's 503, unless its next try succeeds. | Otherwise one lookup that all nodes refuse would pause them all, for batches too. The benchmark now backs off as the client does. |
| With short windows and no node down, a standby is loaded at once. | Not shown by itself. In five pauses of a zone, with six nodes on four cores, the longest lookups took 1.2 to 2.8 s before and 0.4 to 1.2 s after. But the machine was also half as busy, and other changes had landed. |

**A fault of the first version.** It refused by time alone. Six cold nodes on four saturated cores then marked nearly every partition as stalled. A lookup now also needs a sign that it is the exception: a later one has overtaken it
by 200 ms, or no holder answers pings while most nodes do, or 1.2 s have passed.

**[Built later.](../../decisions/reads/a-former-owner-stays-the-standby.md)** The former owner could keep its copy, which would close the gap altogether. That copy may hold changes that were never logged, so it would first have to be rolled back to a record of the journal.

**On 50 machines again,** at `aa3928fe` with many other changes and 16,000 lookups a second, one client's p99 was 173 ms with a kill, where it had been 11.5 s. It was 146 ms with a pause, and 115 to 207 ms when calm.
A lost zone still cost 4.6 s, with 11,700 tries repeated. [That had other causes](lookups-without-a-zone.md).
