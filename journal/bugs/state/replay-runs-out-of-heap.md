# replay-runs-out-of-heap

**Found by** the tester of jobs and reads (a model).

**How it showed.** A job whose windows each changed half a heap's worth of text had them published. The node then ended with an `OutOfMemoryError` at every start that had no recent image.

**Cause.** A replay holds a record back until the next says how much of it counts. It held it unpacked while it unpacked the next, in many partitions at once, and so needed twice what the owner had.

**Fix.** A record of over a 64th of the heap waits as it was stored, and only one such is unpacked at a time. The journal's reader reserves by stored size, which says little here: these rows packed into nearly nothing.

**Test.** `FullHeapIT.windowsThatWerePublishedCanBeReplayed`.

**Cost.** Large records are unpacked twice, and applied one after another.

**The same mistake in a saved loop.** It was read back under no guard, though its reader may have less memory than its writer, or a lost node's partitions besides. It now passes the loop's gate, so the window fails and
starts afresh (`FullHeapIT.aCutThatALargerNodeSaved…`). One stored record that is larger than the heap can still end a node whose memory was lowered.
