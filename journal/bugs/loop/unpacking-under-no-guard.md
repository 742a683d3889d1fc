# Reading a stored record back could end a node

**Found by** those who fixed the limits of memory (models), from the code.

**How it showed.** A node that had published a window of 150 MiB was started with a heap of 132 MiB, and ran out of it. A standby could do the same with any large record, beside its node's own loop.
And each partition that was being restored held one unpacked batch of input, in no account.

**Cause.** A replay unpacked one large record at a time, but never asked whether the heap had room. The journal's reader reserved for a record's pieces, and the oldest reader is never refused.

**Fix.** From a 64th of the heap on, a record's pieces and its unpacked rows pass the guard that loops do, and the rows are counted. A standby that is refused tries again a second later. So does an owner, and the status says that it needs more `--memory`.
A partition reserves the room of the largest batch before it unpacks input, so about three do that at a time on a small node.
With that the test of 32 partitions still ran out of heap: each partition kept its first batch however far that passed its share. Such a batch now goes to scratch files, in pieces, since a pass reads back a whole piece.

**Tests.** `HeldRecordTest`, `FullHeapIT.aStoredRecordThatIsLarger…`, and `waitingInputThatPacksWell…` with 32 partitions.

**Cost.** A record that would take the heap past 82% waits, where it might have fitted. Each try has the garbage collected.

**A lead that was wrong.** A standby was suspected of spinning if deleting its copy failed while it lacked a commit. A delete first drops the copy in memory, and one without that lacks no commit, so it waits its second.
