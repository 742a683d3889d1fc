# The Java client and `ingest` went on in another cluster

**Found by** the tester of the operator's tools (a model), twice.

**How it showed.**

- A node was replaced, and a drill was started at its address. A client that had learned that address sent every third batch there, and called the links safe. 55 of 408 were in no window of the live cluster.
- A single node lost its disk during `ingest`, and a new cluster was started for the restore. The waiting command sent the rest there, and ended with 0 although 28% of the links were gone. The restore was then refused.

**Cause.** A node refused calls that named another cluster, but only some calls, and only the Kafka source named one. A watchlist's feed had a check of its own.

**Fix.** Every call that is not public is guarded, and its reply names the cluster. The client keeps to the cluster that answers it first, and the feed's check is gone. It passes over a stranger at an address
that its cluster had listed, as it does a dead node, and likewise one that it does not trust. It throws a 412 if strangers have most addresses, or one that only its user gave it.

The report suggested forgetting such an address. But a cluster that is started once without its volumes is a stranger too, and the client would have kept only one of its nodes.

The tester of this fix (a model) showed that a secured drill answers 401, since it checks the token first. The client passes that over too, until most nodes have said it. Checking the cluster before the token would
have answered strangers, and kept their calls out of the audit log.

**Tests.** `OneClusterTest` and `SameClusterTest`, which failed before.

**Cost.** A program must make a new client after a restore. Each reply has one more header. A running client whose token is revoked asks half of the nodes before it gives up.
