# One upgraded node locked all nodes of the old release out

**Found by** a tester of the operator's tools (a model), with real nodes of 0.6.0 and 0.7.0.

**How it showed.** One node that did not vote was started with the new release and a new option, and then taken back as the manual says. It had stored the cluster's settings in the new format, so no old node could start any more.

**Cause.** ZooKeeper's port does not check the nodes' protocol. A node that does not vote met that check only by the way, when it compared its first list of nodes with a voter. That was skipped once the list had ever changed.

**Fix.** Such a node always calls the voters' gates before it uses the metadata, and needs the answers of most of them. One is not enough: an upgraded voter answers while it waits beside an old quorum.

**Test.** `OtherReleaseTest`.

**Cost.** Three small calls at a node's start, and a second more for each silent voter that it tries.
