# One node's read-only disk stopped publishing

**Found by** the tester of the operator's tools (a model).

**How it showed.** On five nodes, one's ext4 turned read-only, as after an I/O error. The node kept its partitions. A window that needed a scratch file failed there again and again, until the node was killed.
With the default job the node could not spill, and the cluster refused all writes.

**Cause.** A node lacked disk only if it had too few free bytes. A read-only disk has room, and its node's journals work on the other bookies.

**Fix.** Each node already writes and syncs a probe every second, to time its disk. While that write fails, the disk counts as full, so the node is excluded. Its log has the error.

**Dropped.** Going by the bookie's failures, since an idle bookie has none. And the voter's own probe, which only five nodes have.

**Test.** `FullDiskIT.aNodeWhoseDiskTakesNoWrites…`, seen to fail. On a real ext4 that was aborted, a window of 2.6 million records was not published in 120 s before, and is in 2 s now. The default job goes on too.
The tester's window of 3.5 million records is then refused with 429, since three of its ten partitions do not fit in one node of 600m.

**Cost.** The status says "has a full disk" for such a node. At first it [held up no step](step-beside-a-read-only-disk.md). The probe is in `copies/`, so a `scratch/` on a volume of its own is not watched.
