# Passes that are bounded, and stay done

## Problem

A failure dropped all passes over a window and ran it again as one. With standbys, restoring a partition takes tens of
milliseconds, so that run was most of a failover. It also needed more heap than any pass before it. Five nodes of 1 GB took 18
million links over 6 million accounts in one window. We killed one, and all four survivors ran out of heap.

All figures here are from one machine of 32 cores with a load average of 30 to 60, and nodes that were told they had two cores.
Old and new ran side by side. They compare, and are not for the manual.

## Where a pass stopped

| Option | Verdict |
|---|---|
| Every partition's place in the control record | 3,000 places in each write. Not built. |
| A record in the input journal | A second sync for each pass, and a second journal whose tail can be aborted. Not built. |
| In the state record of the pass | Built. It is overridden with the changes that it belongs to. |

The control record has only the count of passes and their sums. A partition that took input and changed nothing now writes a
record too. Such a record must count as being about its window, or an image of the window before would skip it.

At first each pass was stored at once. But the coordinator does one thing at a time, so a pass that ended near the close put a write
before the commit. From 400 ms before a close, passes now wait for the next write, which a lease's renewal brings within 400 ms. A new
plan is such a write, so only the coordinator's own failure can lose them.

A place can be inside a request, because one request of 16 MiB is larger than a whole pass on a small heap.

## Input that is not in memory

The backlog counts all of a window's records and holds only the last ones. Whatever a pass lacks, it reads from the journal. That
one mechanism serves a new owner, a window that starts again after the job failed, and a pass that ended but was never recorded.

The input side is restored before the state, so it does not know the place. We thought of making it wait, but then a node could not
report its counts, and so seal a window, until its state was back. Instead a checkpoint stores each unpublished window's count.
That is a fact about the journal alone, and stays true when passes are dropped.

A new owner still reads all that follows the checkpoint, for the idempotency keys.

| A checkpoint after | Read | Restore of one partition's input | Nodes' processor time at 400,000 links a second |
|---|---|---|---|
| 16 MiB, as before | 12 MB | 155 ms | |
| 2 MiB | 7,200 keys and 1.5 MB | 49 and 78 ms | 5% more, much of it in the voters |
| 4 MiB | about 120,000 links, for eight partitions at once | 16 to 60 ms, and up to 157 in the worst of four runs | not measured; less than half as many further checkpoints |

We had expected checkpoints to be nearly free, since there are only three a second in the whole cluster. We kept 4 MiB. A summary
inside the journal would spare the voters, but a reader would have to find it from the journal's end, between fragments. Not built.

If a record for a later window came early in this one, a restore still reads from that record on. It drops the rows as it goes.

## What later passes know of earlier ones

`LoopPhase.cache` promised to last from pass to pass, and contraction kept two things in it. Both also grew with the window, in a heap
that is now small.

| Option | Verdict |
|---|---|
| Derive both from carried state | Works for a root's row at the window's start. The time of a hook is needed at its pair's partition, and stored at its root's. |
| After a loss, store every rival as a correction | Right, and free while nothing fails. But most links are rivals, and corrections are kept for ever. |
| An ordinary table | Rows are never removed: 25 bytes more for each account, for good. |
| A *window table*: in pages, logged with the pass, and empty at each window's start | Built, with `tableBefore` for the rest. |

It costs. In a profile of the nodes, matching hooks went from 1.7% of the samples to 4.0%, and replay on standbys from 2.8% to 3.3%.
With checkpoints as rare as before, the nodes took 4% more processor time than before in one count, and 1% in another of the same run.
Sizing each table by the window before is in those last two figures.

Dropping the cache's promise would have made a job that relied on it wrong without a sign. So the promise stays, and the engine
notes its use: such a window starts again, as it always did, and now in bounded passes. `memo` is the cache without that promise.

A jar's hash already travelled in each superstep's aggregates, but a pass starts with fresh ones. So reports carry it now, and a
plan keeps passes only if every member has the build that ran them.

## The bound, and the number of passes

A pass takes a 64th of the heap. That is an estimate from the loop's structures, which held in the runs below; we did not search for
the largest share that works.

Stored merges have ten bits for their pass, and `MAX_PASSES` is public, so 1,024 stays. The rule that a pass needs 1% of the window
makes their number logarithmic, but alone it deadlocks: a node fills up before 1% of a huge window waits. So a node that holds a full
pass always gets one, small passes stop at 256, and 128 are kept for the close. A partition also takes at least its waiting records
divided by the passes left, so the last pass always finishes the window.

At first only a batch's last window was bounded, on the grounds that those before it have under 100,000 records. A test with a tiny
bound showed that this is no bound on bytes. Nodes now report their first window that is too large, and it ends its batch.

## Cuts

A cut of a pass stores how many records it had taken, and a resumed pass takes exactly those. Cuts keep their stored name, which has no pass
in it. That is safe because the control record drops its cut with each finished pass, and the next pass starts only after that write if there was a
cut. Otherwise it could replace a cut that the stored record still names.

Passes of 128 bytes that were cut at every superstep made some of the simulation's seeds miss its limit on progress. At first we cut such passes
less often in the simulation. That hid what a cut costs, and other seeds still failed. A cut took about 25 simulated ms, and over half of each pass.

| Change | Seeds that fell behind |
|---|---|
| None | 3 of 4,000 |
| Old cuts are deleted by the regular tidying, and a cut is recorded while the next is written | 3 of 10,000 |
| A cut's small parts are also encoded in one trip to a compute thread, and not in one each | none of 10,000 |

We had blamed the stores, but the trips were as large a cost. A cut now takes about 12 ms. Not cutting small passes would have left
their cuts untested. Listing a small draft in the manifest only once it is whole would save one more write, but a stray could then hold data. Neither is built.

## Results

| Five nodes, one killed, then the window closed | Before | After |
|---|---|---|
| 18 million links, heaps of 1 GB, killed 2 s after a burst | all survivors die | exact, published 3.7 s after the kill |
| 4.8 million links, killed 10 s after them | 2.7 and 3.5 s | 0.56 and 0.69 s |
| the same, killed 6 s after them, on a busier machine | 5.9 s | 3.3 s, of which restoring was 0.5 |
| 60 million links, or 1.4 GB, on heaps of 154 MB, killed at once | not run | exact, 4.7 s |

One node with a heap of 133 MB took a file of 8 million links in one window through `ingest`.

After a burst, the lag is the input that is still waiting, up to a fifth of the heap. A new owner without a standby in memory replays all
passes of the unpublished window, since images hold published windows only.
