# Tags with times, and a training set in one run

**The problem.** A change of tags got the first open window. To date 15,052 chargebacks, a loader had to alternate watermarks and tags, in 28,371 calls. And `lookup` took one column of ids, so a training set took four runs.

## Tags

| Option | Result |
|---|---|
| Let `ingest` make those calls | Not built. Every window with a tag would need a round trip of the watermark, and 90 days have 129,600 windows. |
| Send tags as rows of the links' batches | Not built. They would land in any partition, but only partition 0 numbers new tags and orders their changes. |
| Let a change carry a time for each account (kept) | The engine already moved an ordered row's time 0 up to its window, and split any batch by windows. A later time simply stays. No stored format changes. |

One thing had to change. The owner remembered the window of an ordered submission's first row, so that no later change could overtake it. With dated rows, a tag for next month would have put off every change until then. It now remembers the verdict's first window.
`DatedTagsTest` checks that, also after all nodes have restarted.

A batch has up to 10,000 rows or 1,024 windows, and may reach far past the links beside it. Whether its last rows are strays with a wrong year shows only from the rows in between. So with `--tags`, `ingest` goes through all sorted rows once before it sends any.
Judging the tags' file alone would have refused a late chargeback in a period that the links cover.

The key follows from a batch's rows, so a second run does not bring back a tag that was removed by hand. A file that has changed does, for its changed batches. To avoid that, the command would have to read which accounts once had the tag.
A restored cluster has no keys, and its replay runs the same command again. My first version would have brought back every removed tag there. Rows from before the backup's end are now `late`, as links are.

**Measured** with three nodes of 2 GiB on eight cores that other work shared, at a load of 45 to 90 on 32 cores, once each. A million payments gave 2.9 million links in one-minute windows over 90 days.

| | Seconds | The nodes' processor seconds |
|---|---|---|
| The links | 250 | 465 |
| With a million tags | 217 | 663 |

The goal is at most a fifth longer. The elapsed times say little, since the load fell between the runs. The processor time grew by 43%, for 34% more rows, so I guessed that the goal would be missed on a quiet machine.

That guess was wrong. On eight cores that nothing else used, with a profiler running, and with no change to the code for tags:

| Payments, and windows | The links: seconds, and the nodes' processor seconds | With as many tags as payments |
|---|---|---|
| 100,000 in 12,960 | 13.2; 67 | 14.6; 71 |
| 1,000,000 in 129,600 | 136.6; 588 | 141.8; 676 |

So tags add 4 to 11% to the time, and 6 to 15% to the processor time. The 43% was mostly the other work on those cores. In the profile the code for tags is 2 to 3% of the samples, and nothing of it stands out.
Both loads pay for windows, not for rows: 4.5 ms of processor time for each window of 22 links. On the coordinator's node a tenth of the samples are in `HistoryPages.totalsIn`, and on each node about 5% are in sums over `Backlog`.

## `lookup`

The same table, with four ids in each row, first failed: "A node's memory for reads is in use for now", for longer than the command's patience of 15 s. Four calls of 16,384 ids each covered 500 windows, which a node reads one after another.
They held 22 MB for seconds, and a refusal half-way wasted all of a call. My guess that a call leaks memory with each window was wrong: the gauge stayed flat. I did not find which reservation was refused.

| Ids in a call, and calls at once | 20,000 rows in 2,600 windows, s | A million rows in 129,600 windows | A million single ids in 20 windows, s |
|---|---|---|---|
| 16,384 and 4 | 7.2 | failed, and 29,000 rows in 36 s on a second try | 10.6; 10.8 |
| 2,048 and 16 | 5.1 | | |
| 1,024 and 32 (kept) | | 58 s, with no refusal | 11.1; 12.2 |
| 1,024 and 48 | 4.4 | | |
| 512 and 96 | 4.0 | | |

The command now also waits ten minutes for a call, as `ingest` does. All four million sizes and counts of tags matched a union-find in Python.
They also did with windows of an hour, after `ingest` was killed and run again and a node was killed beside the second run. That lookup took 27 s.

The goal is 30 s. The nodes took 202 processor seconds and the command 58, which is 33 s on eight cores. So more concurrency cannot reach it.

### Reading a call's windows together

The questions to find, to climb and for tags now take a window in each row, and a partition answers each run of one window from `asOf`. So 4,096 queries take the same four or five rounds however many windows they have.
Reading walks together was the other option. Walks keep shortcuts that hold for one window, and that code was being changed for batches, so I left it alone.

The same million rows, on eight cores that nothing else used:

| | Seconds | The nodes' processor seconds | The command's |
|---|---|---|---|
| Before, on shared cores | 58 | 202 | 58 |
| Windows together, in calls of 1,024 ids: the nodes' first run, and a later one | 27.8; 45.1 | 82; 124 | 59; 100 |
| Also calls of 4,096, and blocks of 131,072 ids, each written while the next is asked for | 13.0; 8.7 | 43; 27 | 40; 26 |
| The same with the rows shuffled | 14.1 | 51 | 35 |

I cannot explain the 45.1 s. The machine's other cores were overloaded then, and that version's heap grows to hold all four million answers, which made a third of its time the kernel's.
All four million labels, sizes and counts of tags matched a union-find in Python. In the nodes, a quarter of the samples now go on finding a table's size in an old window, which is done anew for each table and window.
