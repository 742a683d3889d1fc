# Watching the calls to the disk

## Problem

A node was judged by a probe that overwrites and syncs one block. [Two faults](../../bugs/cluster/hung-calls-to-a-disk.md) passed it and stopped all publishing, for the 51 to 102 s that they were watched: hung reads, and hung writes that need new room.

## Options

Only the last was built, so the others have no numbers.

| Option | Against it |
|---|---|
| Have the probe also read and grow a file | It finds these two faults, and not the next: one bad file, one folder, or a read that the page cache answers for the probe. |
| Limit the time of a superstep | A hub's superstep is rightly 50 times longer than the others, and takes as long on the next owner. A limit that spares it is far over 30 s. |
| Give each call a time-out | A thread in a system call cannot be ended, so every read would need a second thread. |
| Sample the threads' stacks | It cannot tell one long call from many short ones. |
| Count a hung disk as a full one | The node would lose its partitions, but keep leading the voters, coordinating and taking batches. |
| **Note each call's start and end, and report one that lasts** | Chosen. |

## The design

Every call of the local copies, scratch space, ledgers, metadata, audit log and log file is entered in one set while it runs. Whoever makes the node's report looks at that set, so the watcher is never the waiting thread.
Its clock advances by at most a second between two looks, so a paused process is not taken for a hung disk.

The verdict goes the way of all slow nodes, which already lose their partitions, ledgers and leading roles, and are named in the status. That way also keeps its brake: if many nodes report hung calls, as under an overload that they share, none is dropped.
Only the excuse for loading partitions does not apply, since it lasts a second for every 5 MB.

The sync of a local copy's file is not watched, since a large image may rightly take long. The probe syncs in the same folder, and is watched.

## What is left

A read of memory that has been mapped to scratch space is no call, and is not seen. A superstep that spins in a job's own code is not seen either.
