# A disk that passed its probes held a superstep for ever

**Found by** two testers (models), on five real nodes with a preloaded library.

**How it showed.** On one node, writes that make a file longer hung, or reads did. It stayed `up`, "in superstep 0", and no window was published. With only `ledgers/` or `metadata/` hung, `fully_replicated` stayed true.

**Cause.** The probe overwrites one block and syncs it. Nothing watched the calls that the node really makes.

**Fix.** [`DiskCalls` watches those](../../decisions/cluster/watching-calls-to-the-disk.md). A node with a hung call counts as slow because of its disk, and its copies as not in place.

A node with a hung disk also did not exit when it was retired or replaced, since it first saved the new list of nodes. It now waits 3 s for that at most.

**Test.** `DiskCallsTest`, `SlowNodeTest.nodesWithHungCalls…` and `KnownNodesTest`.

**Cost.** An entry in a concurrent set for each call, and one more field in a report.
