# A store of 0.3.0 passed for current after the upgrade

**Found by** the tester of the storage fixes (a model), from the code.

**How it showed.** Two of three nodes got back a `ledgers/` from before the upgrade, with the third away. They sealed an open ledger at their own, old end.

**Cause.** A missing generation meant two things: a store of an earlier release, and the operator's word to take a store as it is. Both counted as current.

**Fix.** A store now names its node, in an empty file. One that has entries but neither file is of an earlier release, and gets generation 0. That is
current at the upgrade, and old as soon as the node has run since. Deleting the generation alone still means what it did.

The name also settles another lead: `ledgers/` volumes that were swapped between two nodes denied each other's entries if their generations happened to be equal.
Such a node now exits with 78.

**Tests.** `ForgetfulDisksTest.twoStoresFromBeforeTheUpgrade…` and `ledgersThatWereSwapped…`.

**Cost.** A node that went back to 0.3.0 on an empty disk counts as old at its second upgrade, until it has checked its copies.
