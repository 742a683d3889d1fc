# An upgrade sealed a ledger without the node that had its end

**Found by** the reader of the documents, on 0.5.0: the journal admitted it, and the manual did not.

**How it showed.** Only in a test so far, on real bookies. A ledger of a release before 0.5.0 had its second half on one node that it did not list. That node stayed away at the upgrade, and the ledger was sealed without it.

**Cause.** `StrayBarrier` went on without one node after 20 s, reasoning that an entry has three copies. But those releases took whatever reached an address, so all three could have gone to one node.

**Fix.** It waits for every node, except those that the operator retires.

**Cost.** The first start after an upgrade from 0.4.0 or earlier needs all nodes. Later ledgers never wait for this.

**Test.** `WrongAddressTest.anUpgradeWaitsForTheLastNodeHoweverLong` failed before. It replaces a test that asserted the seal without that node.
