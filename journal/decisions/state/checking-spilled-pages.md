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

## The second that was left

That second was enough. Zeroing or flipping bytes under a running node gave hundreds of wrong labels with status 200, since a roll-back also copied from
the mapping, and the wrong rows stayed. No interval closes the gap: the bytes that are used have to be the bytes that were checked.

| Option | Verdict |
|---|---|
| Copy from the mapping, and check the copy | Saves a system call. But a file that is cut short raises an `InternalError` in whatever code is running, which was the 500 that blamed the job. |
| A cache of whole pages | A random read costs 64 KiB, as above. |
| A checksum for each small block, all in memory and in the image | 0.4% of the spilled bytes, which makes an image grow with the kept windows. |
| A checksum after each block in the file, tied to the page's checksum in memory | Built. A sound block of an older write or another page is refused too, and an image still has 4 bytes for a page. |

Blocks have 1 KiB, and each log caches its last 64. We timed one log of 256 MiB in the page cache, old and new in turn, three times each. The old check
was forgotten before each row, as it was once a second.

| | Mapped | Blocks |
|---|---|---|
| 1,000 random longs, each | 16 to 17 µs | 3.0 to 4.1 µs |
| 100,000 | 1.0 µs | 2.8 to 3.0 µs |
| 1,000,000 | 0.25 to 0.29 µs | 2.7 to 2.9 µs |
| A scan, for each entry of 24 bytes | 15 to 16 ns | 47 to 50 ns |
| 1,000 blocks of an archive, 4 KB each | 19 to 20 µs | 5.2 to 8.6 µs |
| Spilling | 563 to 616 MB a second | 418 to 426 |

So lookups and histories of old windows gain, and a dense export of an old window loses, by up to ten times on each old value that it reads. The first
objection to a cache was right about that export, and we accept it.

A loop must not pay that. Later passes read the running window's old values at random through `tableBefore`, and so do lookups of the latest window. Those
entries now stay in memory, up to an eighth of the rows. With that, `bench manual --nodes 3 --preload 10000000` on four cores took 13.7, 12.9 and 13.4 s of
the nodes' processor time for a window before, and 12.7, 13.2 and 13.7 s after. We did not time it without.

## Two gaps in a copy

A copy was matched with the journal by its last record alone (see [what a copy proves](what-a-copy-proves.md)), so whoever adds records must skip none. Reading the code found two ways to, and
`ReplicaTest` showed both as lost rows:

- State was loaded from the disk, and the ledger could not be read to match it. The standby went on with its tail alone. Later it fed both copies from
  the tail's end, beyond that of the state in memory. It now starts at the earlier of the two.
- After a refused write, only the disk's rest of 10 s stopped the reading. A process that was paused for longer added the next records after the gap.
  The refusal itself now stops it.
