# The cluster was called fully replicated while a node that had returned had no work

**Found by** the simulation on fresh seeds, and by the reader of the project's records (a model), who saw that `ResizingRunTest` and `StaleOwnerTest` had been taught to wait for it.

**How it showed.** A node that had returned was `up` without partitions, and `fully_replicated` was true. A moment later the handover made it false again. A restart in turn could so take the next node away first.

**Cause.** The flag looked only at the nodes' states, and a node joins before it has loaded anything.

**Fix.** The flag also waits until no handover is pending. I did not call such a node `recovering`, because its health call would then turn away clients that it can serve.

**Tests.** `LargeClusterTest.theClusterIsFullyReplicatedOnly…`. The two other tests no longer wait, except that `ResizingRunTest` sits out the announced rest of a node whose files keep being damaged.

**Cost.** After a return, the flag and the next step of a restart come later by the time to load the partitions, and up to 30 s more while windows leave no lull.
