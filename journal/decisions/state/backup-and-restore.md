# Backup and restore

## The problem

An operator must be able to copy one published window out of a running cluster, and start a cluster of another size from
it. Real clusters hold 2 billion accounts, so nothing may hold a whole partition, and one node's failure must not cost the
whole run.

## What is copied

| Option | Why not, or why |
|---|---|
| The labels, sent in again as links | Works for one job only, and loses the links that explain a ring. |
| The nodes' ledgers | Three copies of every kept window, tied to the nodes that hold them. |
| The state's image at the window, as a checkpoint has it | The first plan. Growth rankings and merges compare a window with the one before, so they would have been wrong. |
| **The image at the window before, and then the window's changes** | Chosen. It needs only the view that a job's queries have, so it knows no job. |

These were weighed by reading the code; only the last was built. Accounts are addressed by partition and slot inside the
job's own rows, which the engine cannot rewrite, so the number of partitions stays and only the nodes change.

A page is a function of the window, the partition and a position. The cluster keeps no record of a backup, and the client's
usual retries carry it through a failover. Pages end by bytes and not, like a checkpoint's, at 32,768 rows, because each
must fit a request's 16 MiB whatever a job keeps in a row.

## How it is loaded

Pages could have been logged as the changes of an unpublished window. But every new plan rolls those back, so any failure
would have restarted the whole restore. Instead a partition takes its pages into memory and then writes them as its first
checkpoint, which appears whole or not at all. A failure costs the partitions that were under way. The checkpoint also
gives the partition its floor, so an earlier window is a 410 and not an empty answer.

"The cluster is empty" cannot be checked while ingest runs: a link accepted a moment later would be acknowledged and never
published. So the coordinator first stores a claim that stops ingest, waits until every member has heard of it, and only then
looks. If it finds input it withdraws the claim. `BackupTest` races a batch against that, and exactly one of them wins.

A cluster on the wall clock publishes empty windows from its start, and an older window after those would break the order of
windows. So a restore needs the manual clock. That is also what an operator wants, since the links after the backup have to be
sent again before going live.

## Measured

Five nodes with 2 GiB of heap each, the load and the command all on 6 cores that other work shared; one disk. 20 to 25
million accounts, and 100,000 links a second in windows of 6 s.

| | Rows as they are in memory | Rows packed, as all stored rows now are |
|---|---|---|
| Size at 25.3 million accounts | 1,806 MiB | 1,124 MiB |
| Three backups under load | 22.8, 21.6, 25.2 s | 24.1, 20.9, 24.5 s |
| Worst lag of a window that was due during one | 0.62 s | 0.29 s |
| Lag between them | 0.04 to 0.06 s | 0.05 to 0.10 s |
| A backup with a node killed after 2 s, and no load | 20.7 s | 25.5 s |
| Restoring that onto three nodes, with the check of every byte | 38.5 s | 32.5 s |

The columns are two runs half an hour apart, and the machine was busier in the second, so they do not compare speeds. In both,
all restored labels and the ranking by size had the original's SHA-256. In the second, the command and every node were also
killed after a third of the partitions. The resumed cluster had published nothing, and a second `restore` took 24.7 s and gave
the same labels.

Lag does rise when the command shares the nodes' cores: it takes 15 to 18 s of processor time for such a backup, of which
checking the same files takes a third. Reading a page waits up to 250 ms for a moment between two loops; what that gains
was not measured apart.

A restore that is under way is not `ready`, since it takes no links, and `windlass cluster` waits for `ready` before it
prints its address. A resumed cluster would never have printed it, so the status also says `restoring`.
