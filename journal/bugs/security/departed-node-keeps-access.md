# A retired or replaced node's certificate could still write the metadata

**Found by** the tester of limits and guards (a model), from a limit that the manual admitted.

**How it showed.** With the key from a replaced machine's disk, a program got a session of the metadata, where it could have made itself a token.

**Cause.** Every internal port trusted each certificate of the cluster's authority, and the list of nodes forgot an address once its node had left.

**Fix.** The list keeps the hosts at which nodes have left. One trust manager, on the engine's port, the bookie's and ZooKeeper's three, refuses a certificate for such a host unless a member or an
announced newcomer is there too. ZooKeeper takes it through its `authProvider` and `context.supplier.class` properties.

Two designs were dropped.

- Admitting only the hosts in the list would also have shut out nodes that left under 0.3.0. But a node with an old list, or an empty disk, would then refuse the very newcomers that bring it the new list.
- Refusing the handshake at the boot gate too. A replaced machine that comes back learns there that it has left. If it heard nothing it would wait for good, or found a second cluster with other replaced machines.
  So the gate gives it the list, takes nothing from it, and answers no other question.

**Test.** `DepartedNodeIT`, which was an expected failure before, tries all six ports, and then brings the host back. `FormerHostsTest` covers a retirement and a replacement on a host that has other nodes.

**Cost.** A host that returns must be announced before its node can read the metadata. A connection or a TLS session from before the departure is not ended. Hosts that left under 0.3.0 are not known.
