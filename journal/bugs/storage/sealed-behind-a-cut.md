# A zone that was cut off closed a ledger that only it could read

**Found by** the tester of the fixes to the core (a model), on real processes, three times of three.

**How it showed.** Nine nodes in three zones, one sender, and one zone cut off on the storage port. Its nodes were dropped one after another. One partition could then not be restored, and no window came until the cut ended.

**Cause.** A partition went from one node of the zone to another. Its ledger had two copies in the zone, and only those had the last entry. The seal kept that entry and left the third copy to repair, which could not cross the cut.
The seal took the silent copy for the one that had failed, when it was itself on the failed side. Had the zone's disks been lost then, the ledger would have been unreadable for good.

**Fix.** Where only two copies answer, the last entries go to a third node before the ledger is closed, as they did where only one answers. Behind a cut that fails, so the ledger stays open for the other side, which ends it on its witness.
Two copies still do if the coordinator has given the third up and they are in different zones, or if the cluster is too small to go on without them. An entry that one zone alone has is also given to a copy elsewhere that denies it.

**Weighed and left.** The tester's lead was to ask only whether both holders share a zone. But any two nodes may be cut off, and the test shows the same there. Always making three copies is simpler, and would have every failover wait
for a further node, which may have failed too and not been noticed yet.

**Test.** `SealBehindACutTest`.

**Cost.** A seal beside a silent bookie whose node still answers the coordinator copies the last entries once more, and waits up to a second for that bookie first.
