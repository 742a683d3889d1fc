# Waiting input that packed well ended a node at every start

**Found by** the tester of the later mends (a model), on a real node, while trying [the room of the open window](scratch-input-shuts-out-open-window.md).

**How it showed.** A sender held window 0 and sent 5 million records for later windows to a node of 1 GiB. After one kill the node ran out of heap at every start.
The default job did the same. The first guess was the new rule for jobs without passes, but the trigger was my lazy load, whose rows were all alike. Random values passed.

**Cause.** A journal is read up to 4 MiB at a time, and the memory account counts those bytes. A restore unpacked all records of a read at once, before it put any in scratch files.
Rows are packed, so those that repeat take next to nothing, and one read could hold the whole backlog. A pass that reads its input back from the journal did the same.

**Fix.** Both unpack records only until they have 1 MiB of rows, and deal with those before they go on.

**Test.** `FullHeapIT.waitingInputThatPacksWell…`. Its first form, with half as many links on several partitions, passed without the fix.

**Left.** Each partition that was being restored still held one unpacked batch outside the account, [until later](../loop/unpacking-under-no-guard.md).

**Cost.** One more trip to a compute thread for each MiB of rows that is read back.
