# A restart ended a voter that could not start again

**Found by** the tester of the fixes to storage (a model), on five real nodes.

**How it showed.** Another file had filled node 1's disk to the last byte. `nodes restart` ended that node, whose start then waited for room. It counted as down from then on, and so barred
the restarts of the nodes after it, and every replacement.

**Cause.** [Full disks no longer hold up a restart](one-full-disk-blocks-steps.md). That is right for a disk that has reached its reserve. But a voter does not start on one that takes no writes at all, and the status does not tell the two apart.

**Fix.** The node itself knows, so it refuses the order and runs on. The call is a 409 that names the disk, and the other nodes can be restarted by their ids.

**Test.** `RestartOrderTest.aNodeWhoseDiskTakesNoWrites…`.

**Left.** Such a voter does not vote, so a restart of another leaves two out for its length. On three or four nodes the metadata then waits.

**Cost.** A node whose disk takes no writes gets new settings only once it has room.
