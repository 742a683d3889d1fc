# Each long absence left a fourth copy

**Found by** the tester of the core (a model), on five nodes with disks of 200 MiB.

**How it showed.** A cluster at 72% of its budget of disk refused all writes after its nodes had each been down for 70 s in turn.

**Cause.** After 60 s a node's copies are made again elsewhere. A store deleted a file only once the catalog had no record of its ledger, so the returned node kept all of its own, for a day or more.
The same held for the copies that stood in for a zone, and for what a move had sent before it failed.

**Fix.** `SurplusCopies` frees the file of a closed ledger that lies wholly on other nodes. [The argument](../../decisions/storage/freeing-surplus-copies.md) has its own file.

That left the disks uneven, so the budget still read 81% in place of 72%. A move now notes in the record who stands in for whom, and `LentCopies` gives the copy back once that node is up. The stand-in acts, and not the
returned node: one that the coordinator still counts as lost would otherwise take copies that nobody makes again.

**Test.** `SurplusCopiesTest`, `SpreaderTest.writesGoOnWithoutAZone…` and `LedgerStoreTest.aCopyThatIsBeingFreed…`.

**Cost.** Two writes to the voters for each freed file, and a znode for each moved copy until its node is back or retired.

**Not done.** A file of which the node still holds one fragment stays whole. That takes a ledger whose writer had moved, and a move of only some of its fragments.
