# The heap's guard failed a window that 0.3.0 published

Found by the tester of the fixes to memory (a model). It came with [the guard](propagation-runs-out-of-heap.md), and was never released.

**How it showed.** A node of `500m` ran `propagation` in one partition. Of two windows with 200,000 random links each, 0.3.0 published both. Now the
second failed for lack of heap, at every try. With 8 partitions I found no such size, since 0.3.0 ran out of heap first.

**Cause.** There were two. Before a partition's changes were encoded, the guard was asked for twice their unpacked size, though the second copy is packed.
And each table's rows were packed into a buffer with room for rows that do not pack at all, which was held until the whole record was written.

**Fix.** Nothing is estimated any more: the buffers of an encoding are made through `HeapGate`, like a loop's rows. I first took that for the whole fix, and the
window still failed, with 99 of 132 MiB live. So a buffer with over 1 MiB to spare is now replaced by one that fits.

A cut is retried after any failure of the engine, which would have repeated a refusal for ever. It now passes that one on.

| Links in each of two windows | 0.3.0 | Before | Now |
|---|---|---|---|
| 200,000 | both published | the second fails | both published |
| 240,000 | out of heap in the second | the first fails | the second fails |
| 300,000 | out of heap in the second | the first fails | the second fails |

**Tests.** In `FullHeapIT`: `changesArePublishedAsLongAsTheirEncodingFits`, `theChangesOfSeveralTablesNeedRoomToPackOnlyOne`, and for the retry
`aCutThatDoesNotFitFailsItsWindow`.

**Cost.** One more copy of the packed bytes of large changes and cuts. Not measured.

**Still open.** A cut that does not fit fails its window, though the window might have finished without it. Leaving it out needs all nodes to agree.
