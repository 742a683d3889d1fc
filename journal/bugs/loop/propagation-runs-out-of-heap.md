# Accepted links ran the nodes of `--job propagation` out of heap

Found by the tester of the engine's answers (a model). The same fix covers [keyed loops](example-job-runs-out-of-heap.md) and
[their messages](messages-run-out-of-heap.md).

**How it showed.** A node of `500m` took 700,000 links, and ended with an `OutOfMemoryError` while the window was still open. It did so
again at each start.

**Cause.** There were two. A job without passes had all of its input prepared as it arrived, at several times its size, and nobody counted
that. And the account knew only the rows of `LoopContext`, after a partition's whole turn. A loop's other fields, a turn's own rows,
the changes to the state and their encoded copies were unknown to it.

**Fix.**

- Every job prepares at most two passes' worth ahead.
- `Rows`, `KeyedRows` and the keyed loop's arrays grow through `HeapGate`. Once a batch's loops have allocated a tenth of the heap,
  `HeapGuard` looks at the heap after each further 200th. If old objects fill 88%, it has the garbage collected. If 82% is still
  needed, the window fails with the message that it had before. A loop within its own part of the account goes on to 92%, so that calls cannot stop it.
- A loop's state is dropped at its finish, before its changes are copied.
- Input that waits in scratch space, as after a restart with less memory, is read back only after a check for room.
- Large cuts and changes are encoded one partition at a time, and [through the guard](guard-fails-a-window-that-fits.md).

**What I weighed and left.** Counting each allocation in the account is exact for growth, but nothing says when a temporary batch dies, so
a job that makes one for each parcel would have failed for garbage. Weak references would say so, but make the account depend on the collector, and the
simulation would no longer repeat itself. Going by all used heap, young objects included, would have forced full collections in ordinary
windows, since the collector lets the young part grow into whatever is free.

**Still open.** Calls do not give way to what only the guard sees, so a crowd of calls beside a loop that is just below 82% can still be too much.
The links of a window that cannot fit are acknowledged, and wait for more memory.

**Tests.** `FullHeapIT`, on a real heap. The simulation has none, and so no guard.

**Cost.** A large window of a job without passes does more of its preparing after the close. A window that would have needed between 82% and all of the heap
now fails. Each attempt at a window that is too large costs a few full collections. None of this was measured.
