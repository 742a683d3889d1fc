# A host that had left kept its connections

**Found by** the author of [the check at each connection](departed-host-gets-back-in.md), by reading.

**How it showed.** Connections to the engine, the bookie and ZooKeeper were opened with a member's certificate. Two minutes after that host's node had been replaced, they had not ended.

**Cause.** Membership was checked only in the handshake.

**Fix.** `CallerWatch` knows each accepted connection's certificate, and checks them all every 14 s. It ends one that fails twice. Ending it at the change of the list was my first plan. But a node that has just left goes on for some seconds,
to finish its calls and to report the batches that it turns away. Closing only the TLS engine, which the trust manager sees for all ports, would have left the sockets open.

**Test.** `DepartedNodeIT.theConnectionsOfAHostEndOnceItHasLeft`, for those three ports. The quorum and election ports are watched too, and have no such test.

**Cost.** A host keeps its old connections for up to 30 s, as a revoked token does.
