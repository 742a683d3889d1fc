# The coordinator's work follows events

## Problem

The coordinator of 1,000 nodes used 1.2 cores, idle or not. It hears 2,000 reports a second, and each woke a decision, which reads all nodes' reports about ten times.

The simulation can run 1,000 nodes with 3,000 partitions on one core. I profiled five idle simulated seconds, and counted the samples within the coordinator's package. That leaves out system calls,
the decoding of reports and the voter. It also overstates the old code, since a real coordinator that is busy takes several reports for one decision.

| CPU-ms for a simulated second | Before | After |
|---|---|---|
| Deciding | 1,939 | 50 |
| Of that, reviewing the budget | 55 | 4 |
| Making directives | 81 | 6 |
| Judging health, once a round | 17 | 18 |
| All | 2,095 | 105 |

The rows follow the changes below, in their order. With 4,000 messages a second at perhaps 30 µs, I expect about 0.25 cores on real machines. That has not been measured.

## What changed

- **A report wakes a decision only if it has news:** what a worker would also have reported unasked, an awaited echo, or a full pass. All else waits for the tick of 100 ms. From 100 nodes on, decisions are also a millisecond apart for
  each hundred, so that the news of many nodes shares one. That adds up to 10 ms to each step of a window at 1,000 nodes.
- **The reviews of budget and placement rest** while counters in the roster show no change.
- **The lists of nodes that are down, slow or spared** are found once a round, and again only after a change. They were found for every 16 nodes.
- **A report has four parts.** Holdings, usage and the program are left out until they change. Each directive names the last report that the coordinator has, and a part is repeated until that covers its change. So a lost message
  needs no retry, and a new coordinator or process gets everything. The gain is less in bytes than in the counters that this gives.

On the workers, the same profile showed that each report counted all 3,000 partitions, and each round of probes sorted all nodes. Those were a sixth of the other samples, and are gone.

## Options that I left

| Option | Why not |
|---|---|
| A tree of relays | It adds a hop and a failure to every heartbeat, for messages that cost a tenth of a core. |
| Running minima and counts, in place of scans | Ten scans a second cost 5% of a core, and every rule would have to be kept in two forms. |
| A status that waits for the next round, so that no node reports for it | The Kafka source asks up to a hundred times a second on the thread that polls. Small clusters still share at most 200 extra reports a second. |
| Splitting the control record | It is one stored message, and one write is what makes a decision atomic. Nesting its fields would need a migration, and gain only shorter copy methods. It has since been split in memory alone, and `StoredControl` keeps the stored form. |
