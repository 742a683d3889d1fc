# Fixed limits, and what grows

After [the limit on text](../../bugs/state/text-limit.md), I went through the constants and the collections of `api`, `components` and `engine`. That was by reading, except where
a test is named. [The other modules](#cluster-server-and-client) came later.

## Running out of row numbers

The review of the design named 2^28 accounts in a partition, past which links were acknowledged and nothing was published. The same 28 bits also
address the groups of merges, and the entries of the index of sizes. That has an entry for each new account that stays alone and for each ring that grows in a pass, so it can be
full at half as many accounts. Widening them means a new layout of every account's row, so I made a budget instead. A job declares a `RowLimit`, each owner reports
its fullest table or archive, and the coordinator warns at 75% of the budget and refuses writes at 90% of the limit. It is listed only from half on, so that the
status of other clusters stays as it was. `BudgetTest.aPartitionThatNearsItsLimitOfRowsHasWritesRefusedAndAllThatWasAcceptedIsPublished` has a limit of 4,000.

The forecast assumes a row for each 12 bytes of input, and twice a partition's even share. A job that makes far more rows of little input can still jump the last tenth. A cluster
that is already at 2^28 does not recover. The only way on from either is a new cluster with more partitions. I looked for a recovery and made none: the 28 bits share a word with the size in every stored row, in the journals and in backups, so
widening them is a migration of all state, and a partition cannot be split. Such a cluster's published windows and raw links can still be exported, but not the links of its unpublished windows.

## Limits

| Limit | Past it |
|---|---|
| 2 GiB of key text in a table | Gone. |
| 2^28 accounts, groups or entries of sizes; 891 million rows of a table; 2^31 of an archive; 2^32 kept old values | The budget of rows. |
| 2^34 accounts in a component | The budget of rows, in which each partition has an even share of 2^34 (`LargestComponentTest`). One link can join any two components, so only the sum is safe. |
| 2 GiB in one batch of rows or one journal record, which holds a partition's changes in a pass | A pass takes at most 256 MiB of input. Without passes the window fails, and with heaps of up to 8 GiB the guard nearly always comes first. |
| 900,000 bytes of a journal's manifest, at about 25 for each ledger | Unguarded. It takes about 36,000 ledgers: 560 GB in one journal, or as many changes of a partition's owner with a write between, since a state that only grows is never compacted. |
| 32 MiB of an image's index, or 500 GB of spilled pages | The image is ignored, and the state is made again from the journal. |
| 1,024 passes over a window | Ingest pushes back, and the last passes grow. |
| 256 KiB of a message or of a stored text | The window fails with the cause, until the job is changed. |
| 65,536 partitions | Fixed when the cluster is made. |

## What grows

| With | What | Where, and what bounds it |
|---|---|---|
| kept windows | marks, extents, a replay's records | [Spilled, joined or thinned](../../bugs/state/kept-windows-heap.md). |
| kept windows | the list of blocks of marks | About 70 bytes of heap for 256 windows, for each table twice and each archive. Uncounted. |
| kept windows | pages of the windows' history | The voters' heap, in [the budget of metadata](../../bugs/storage/voters-outgrow-their-heap.md). The coordinator caches 512 pages. |
| spilled pages | a checksum in an object | About 30 bytes of heap for 64 KiB, so 0.5 MB for a gigabyte on the disk. Uncounted. |
| pages in memory | a segment and an address | About 60 bytes of heap for 64 KiB. Uncounted, and below 1% of the heap. |
| passes | an archive's list of blocks | Pages, 16 bytes each, in the budget. |
| changed rows | lists for merges and backups | [A bit each](../../bugs/reads/merges-heap.md). |
| a window's input | loops, their changes and cuts | [The guard](../../bugs/loop/propagation-runs-out-of-heap.md). |
| a path | its hooks | [The call's reservation](../../bugs/reads/crowd-of-paths.md). |
| a table's keys | the copy for `TableView.bytes()` | The heap, uncounted, and only for a job that calls it. |

## Cluster, server and client

I listed every constant that is a limit or a time in these modules, and read the uses of those that could meet something of unbounded size.

| Limit | Past it |
|---|---|
| The voters' heap, and ZooKeeper's counters | [A budget, and gone](../../bugs/storage/voters-outgrow-their-heap.md). |
| A frame of 96 MiB | A thread held back 32 KiB of messages for each partition, so from 3,100 partitions a hub's could make one larger frame and stop the node. It now holds 32 MiB at most (`SortingOutboxTest`). Batches decode to 80 MiB, and a larger answer fails its read. |
| A reply of 16 MiB from ZooKeeper | The longest is one node's list of ledgers, at about 700,000. The budget of metadata comes first on any heap under 9 GiB. |
| 2^31 writes of one metadata key | Stated in the docs. ZooKeeper's own version is an `int`, so the remedy is a second key, which every node would have to agree on. |
| A row of 14 MiB in a backup | Stated in the docs, and a 422. Only a job's own table or archive can have one. Refusing the row would fail windows that are published today. |
| 60 s for a transfer between nodes, 3 s for a page of an export, pages of a restore at once | [Now by silence](../../bugs/cluster/slow-or-lost-line.md), and [by whether the node is at work](../../bugs/reads/long-reads.md). |
| 2 s and 5 s for a call to the metadata | The values have at most 900,000 bytes. The time to join a leader grows with the tree. |
| Sizes of lists, tokens, bodies and headers, and numbers of calls | The call is refused, and nothing has been acknowledged. |

## Admitted limits that I checked again

- A job that calls `System.exit`, fills the heap with its own objects, or never returns from one call, runs inside the node's JVM, which has no means to stop it. Only a process of its own would.
- A window that never converges holds back the earlier ones of its batch only until the limit on supersteps or a cancel. The next attempt starts with batches of one.
- A full cluster that publishes nothing while a client holds its window is pushing back. Publishing would make that client's links late.
- `components --job propagation` needs memory for the distinct links, against the sentence that the command's memory grows only with accounts. Labels travel along links, so dropping them would make it the other algorithm. The docs now say so.
- A window whose times are in no order, or all equal, was suspected of falling behind. Three nodes of 2 GB, each held to two cores of a machine with three times more work than cores, took random windows of 3 million links:
  in order in 19 s (the first, with a cold compiler), in no order in 14 s and 5 s, and all equal in 11 s and 6 s, from the first batch to the published window. That is well within a minute, so it is a matter of speed only.
