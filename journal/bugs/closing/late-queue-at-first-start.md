# A queue from before a new cluster's first plan was late

**Found by** the tester of recorded runs (a model).

**How it showed.** One node of a new cluster started 40 s before the others, and a client queued what it refused. The queue drained steadily, but about half of its links were `late`. A switch to the wall clock that met an outage did the same.

**Cause.** A queue is waited for only as long as the cluster has set clients back, and the first closer began with no setback.

**Fix.** Until there is a closer, the coordinator counts the time in which ingest is down: from the first node's start, or on the manual clock from the last coordinator's lease. Beginning with the full bound was
[tried before](../../decisions/closing/closing-by-delays.md#queues-and-stragglers), and lets a sender that is always behind delay a new cluster's windows.

**Tests.** `ClientsPartTest.aQueueFromBeforeANewClustersLastNodesStart…` and `aQueueFromAnOutageBeforeTheSwitch…`.

**Cost.** A first start is followed by the same wait for queues as any other start. On the manual clock the count is not stored, so a further change of coordinator before the switch keeps only its own outage.
