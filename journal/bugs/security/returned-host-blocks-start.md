# A voter with an old disk shut out a host that had come back, and no node started

**Found by** the tester of the fixes to files and guards (a model).

**How it showed.** On a secured cluster of three, node 2 moved to another host and back. Node 0 got a disk from the time in between, and all three were started. Each waited at the boot gate for good,
while node 0 logged that a certificate was "for a host that has left the cluster". With a third host in place of the first, and with 0.3.0, the cluster came up.

**Cause.** Two fixes met. A node takes a list from its peers' disks only if most voters offer it, so node 0 needed both others. By its old list, node 2's host had left, so it did not hear that offer.

**Fix.** While the running voters have not confirmed a node's list, a host has not left if a member offers a later list in which it is back. The host still cannot speak for itself, since its own offers
are not taken until then.

**Test.** `ReturnedHostTest`. On real nodes, the case above comes up again.

A voter all of whose peers had left by its old list needs [signed changes](../../decisions/security/signed-changes-of-voters.md).
