# How often a spilled page is checked

## Problem

A spilled page was checked once, through its mapping, and then read for up to a day. The system may drop such a page and fetch it from the disk
again, so a later fault of the disk went into answers and checkpoints unchecked. And the check itself ended the JVM with SIGBUS, inside its CRC-32C
routine, when the file had been cut short under the mapping. `SpilledPagesTest` showed that on a real file. The simulation's files are arrays, and could not.

## Options

| Option | Against it |
|---|---|
| No mappings: read and check a page at every miss of a small cache | An export of an old window reads old values at random, and would read 64 KiB for each row. Not built. |
| Check each page once in every query | A query for 32,768 rows may touch as many pages. Not built. |
| Check with an ordinary read, and again after each tidying, about once a second | Chosen. A disk's error is then an exception, and the system seldom drops a page that has just been read. |

The cost is at most one read of each touched page a second, and has not been measured. A file that another process changes or cuts in the second
after a check is still not noticed in time. That second is longer while a partition writes a checkpoint or an image, or waits for its turn to.

## Two gaps in a copy

A copy is matched with the journal by its last record alone, so whoever adds records must skip none. Reading the code found two ways to, and
`ReplicaTest` showed both as lost rows:

- State was loaded from the disk, and the ledger could not be read to match it. The standby went on with its tail alone. Later it fed both copies from
  the tail's end, beyond that of the state in memory. It now starts at the earlier of the two.
- After a refused write, only the disk's rest of 10 s stopped the reading. A process that was paused for longer added the next records after the gap.
  The refusal itself now stops it.
