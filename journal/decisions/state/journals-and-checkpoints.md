# A journal for each partition, checkpointed at the far end of history

## Problem

A dead node's partitions must be restored on many survivors, with every kept window still readable, in a time that does
not grow with the cluster's age.

## Where changes go

| Option | Trouble |
|---|---|
| One ledger for each node | a partition's changes end up spread over all its past owners' ledgers, so every commit needs a pointer for each partition: 25 KB or more at 1,600 partitions |
| One journal for each partition | eight appends a window on each node instead of one, and more ledgers |

The second is built. A commit then says only which window is published. A journal may end with changes that were never
committed, so each record names the published window that it builds on and overrides whatever followed that.

The first plan had a new owner append a "roll back" record before reporting ready. That put a synced write in the path of
every failover. The override rule needs none.

## What a checkpoint holds

The obvious checkpoint is the present state with all its history. It must be copied while nothing changes, and it
rewrites a day of history each time.

Instead the checkpoint is the state as of the **oldest kept window**, and the journal keeps every later window's
changes. Replaying those rebuilds the history as a side effect, so the undo log has no stored format at all. The old state
never changes, so it is written page by page while windows go on. A cluster younger than its retention writes no state
checkpoint.

## Failed appends

When a ledger fails, the writer does not seal it and read back what landed. It records in the manifest how many entries
were confirmed, and writes the rest again in a new ledger. That takes no round trip to a sick node, and an acknowledged
record always has three copies, where a recovered tail might have two.

An opener changes the manifest first and seals second. The other order lets a live old writer see its append fail, move
to a new ledger and win the race, for ever.

## History in memory

Tables hold the newest values in place and log the old ones. One log serves reads of old windows, rollback, and the list
of a window's changes. New rows need no entry, since slots only grow. The first version of its compaction took a row's
newest entry for its previous one; the seeded test against plain copies failed on all eight seeds, at once.
