# Small windows kept their disk

**Problem.** The same 120,000 links left 12 MB on three nodes if they came in 6 windows, and 201 MB in 6,000, after all had expired. A day of one-second windows would have
left 3 GB for good.

**Causes.** Listing the files showed 148 MB of ledgers, and 53 MB of local copies that were mostly archives. A dump of one ledger was mostly zeros.

1. Each pass began a new block in every archive. A block of one row took a header of 16 bytes, 8 bytes for each field, and 16 in the index. Those blocks also counted as the
   state's size, so no checkpoint ever seemed worth writing.
2. Fewer than eight rows were not packed at all, in any record.
3. A journal is compacted at twice the size of a new checkpoint. But tables were counted as they lie in memory, which is about three times that.

Each row adds one change to the one above, and is one run. The last column is from a client that sends and closes 1,000 windows of 20 links one at a time, with all kept.

| | Ledgers after expiry, MB | Local copies, MB | Ledgers for a kept window, kB |
|---|---|---|---|
| Release 0.4.0 | 148 | 53 | not measured |
| An archive gathers its last rows in a tail, until they are a quarter of a block | 50 | 15 | 31.5 |
| A few rows are stored without their zero bytes | 56 | 13 | 19.7 |
| Tables count as a sample of them packs. This run also had the link store, which the others lack. | 44 | 19 | not measured |

With the link store, 6 windows leave 16 MB, so the 6,000 now leave four times that, and no longer 17 times.

**A wrong guess.** The second change should have shrunk the first column, and it grew. The journals had become too small to reach the limit for a checkpoint, so they kept all
of their records. That led to the third cause. What is left is that limit: garbage of up to twice the state, however many windows there were.

**Not done.** Merging small blocks in place would have been less code than a tail. But an image names spilled pages by their checksums, so a page must never be rewritten.

## The processor's share is still there

A window of ten links takes 0.1 s of CPU on three nodes, as before, and that is after 1,000 windows. The profile is flat, on a busy machine with 24 partitions:

| | Share |
|---|---|
| The compiler, still at work | 18% |
| Fibers, of which building reports 4% and the coordinator's decisions 3% | 25% |
| The engine's network | 10% |
| Compute threads, of which the job's own code under 3% | 15% |
| BookKeeper's clients, bookies and syncs | 14% |
| ZooKeeper | 7% |
| HTTP | 3% |

So skipping the turns of partitions without messages would gain 3% at most, though it looked like the cause. The cost is in what each touched partition does after the
loop: a record on three bookies, a sync, a call to its standby, a read by that standby, and many hand-offs between threads. Ten links touch most of 24 partitions.
Sharing those among a node's partitions is the next thing to try. Nothing was built for it.

## It came back

With the link store and shared loops, the 6,000 windows left 60 MB against 11.7, which is 5.1 times. We had put the rest down to the limit for a checkpoint, and that was wrong. Fourteen of a node's 24 state
journals had a ledger of 265 to 817 kB that held almost only expired records, beside checkpoints of under 190 kB.

1. Only whole ledgers can be deleted, but a checkpoint took all that it covered for freed. So what shared a ledger with a kept window stayed until as much garbage had gathered again.
2. A partition's last record anchors its copies, and so keeps its ledger. In a partition that no further link touched, that was for good.

Now what a trim leaves counts again. No checkpoint is written until it can free a ledger, and the open one is ended first. A partition without a kept record writes an empty one with the next batch, and is compacted for a
quarter of the usual gain. The parts were not measured by themselves.

| One run each, MB | Ledgers | Local copies | Times the 6 windows |
|---|---|---|---|
| Before | 43.1 | 16.8 | 5.1 |
| After | 22.9 | 16.3 | 3.4 |

In the simulation, 300 expired windows leave 121 kB of ledgers in place of 638. Most of what is left is state, since a ring's history names each window. The local copies are images, which the 6 windows are too small to get.
A cluster without any further batch still keeps each partition's last ledger.

**Rejected on paper.** Housekeeping could append the empty record itself, and need no batch. But a record overrides all that follows the version which it names, so one that raced with a pass would drop that pass.
