# `lookupAsync` answered from another cluster

**Found by** a review of the design, and shown by the tester of clients (both models).

**How it showed.** A new cluster took the old one's ports. `lookup` threw a 412, while `lookupAsync` went from window 5 to window 0, with other labels.

**Cause.** No reply of the Redis protocol named the cluster, and the id that the client keeps to lived in its HTTP transport.

**Fix.** The reply to `HELLO` has the field `cluster`, and the client greets with `HELLO`. `OwnCluster` holds the id for both protocols. Each reply is checked against it, so a later `stayWith` counts for open connections too.

A node that names another cluster, or refuses the token, is passed over. The lookup fails once most nodes have done so, as by HTTP. That also closes a lead of the tester's: one secured stranger at a departed node's address used to fail every lookup with a 401.

**Tests.** `LookupPipelineTest.aClientKeepsTo…` and `aStrangerAtOneAddress…`. Their stand-in for a node speaks the new greeting, so only the tester's script was run against the old code.

**Cost.** This client's `lookupAsync` needs nodes of 0.8.0. A wrong token is tried at most nodes before the lookup fails.
