# Beside a read-only disk, a replacement stopped the cluster

**Found by** the tester of the storage fixes (a model). It came with [the fix for read-only disks](read-only-disk-stops-publishing.md), and was in no release.

**How it showed.** On three or four nodes, one with a read-only disk, a sound node was replaced. No voter voted again. On six nodes, the read-only one, which was no voter, was restarted and stayed down.

**Cause.** Such a disk counts as full, and a full disk holds up no step. But this node's voter has stopped, and after a replacement so few voters must all answer at the gate.
And only a voter knew that its disk took no writes, so any other node obeyed a restart.

**Fix.** A node's answer on the gate's port already said whether its disk takes writes. That now follows the probe too, and so does the refusal of a restart. Before a running node is replaced or retired, each full node that stays is asked.
So it is before three nodes grow: that passed for the tester, but stopped the cluster in the same way in a later run. No message has changed.

**Dropped.** A new value of `Copies`, which is a change of the protocol. And holding up the replacement of a dead node, since the two would then block each other.

**Tests.** `StepsTest.aDiskThatTakesNoWrites…`, `StepsTest.threeNodesGrowOnly…` and `FullDiskIT.aNodeWhoseDiskTakesNoWritesIsNotRestarted…`.

**Cost.** Of two nodes whose disks take no writes, one must be stopped before it can be replaced.
