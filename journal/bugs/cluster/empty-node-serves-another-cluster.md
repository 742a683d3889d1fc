# An empty node served a cluster that had another list of nodes

**Found by** a tester (a model), who suspected that a node with an empty disk or a damaged `nodes` file adopts whatever cluster lives at its peers' addresses.

**What holds.** A damaged `nodes` file changes nothing, since the identity is in a file's name, and every session and greeting is checked against it. An empty disk has
only the addresses that it was given, so it does take the identity of the cluster there. If that cluster has been changed, its list names the node's address, and a
node that is not in it does nothing and says so. Voters compare their first lists at the boot gate.

**How the bug showed.** A node that does not vote, in a cluster that was never changed, passed no such check. With a list that shared one voter's address, it opened a store
under the id of one of that cluster's nodes, fetched its copies, raised its generation and dismissed its requests for repair.

**Fix.** Such a node opens its store only once a voter has shown the same first list.

**Test.** `ForeignDirectoryTest.anEmptyNodeDoesNotServe…`.

**Left.** The node has taken the identity by then, so its directory must be emptied again, which its log says once it meets its own cluster.
