# Stores of 0.3.0 that were swapped at the upgrade got the wrong owner

What stays open here was closed by [returning entries that are astray](address-led-to-another-node.md).

**Found by** the tester of the fixes to storage (a model), from the code. Shown by the fixer of storage (a model).

**How it showed.** Two of five nodes got each other's `ledgers/` at their first start on this release, and ran on them. With the right volumes back, both exited with 78, and told the operator to give them their own ledgers or empty ones.

**Could it lose data?** Not by one swap, since a ledger then has at most one copy that wrongly denies it. With more stores out of place, two can outvote a third that is down. And a ledger whose copies are all out of place
could not be read again, because putting the disks back was refused.

**Cause.** A store of 0.3.0 does not name its node, so it was given the name of the first that started on it.

**Fix.** Such a store is compared with the catalog first. It is refused if it lacks some of its node's ledgers, has others, and has more of another node's than of this one's. Nothing is written to it.

**Dropped.** Treating every doubtful store as behind. A true store may lack the file of a ledger that was created and never written, and three such stores could never seal it.

**Test.** `ForgetfulDisksTest.ledgersThatWereSwappedAtTheUpgrade…`.

**Cost.** A doubtful store reads every node's index once. A foreign store that has all of this node's ledgers, as on three nodes, is taken, and so is one that has no others. It is then a true copy, or one that has lost files.

**What stays open.** A true store can look just like either. It lacks a ledger that was created and never written, and has ledgers that were moved off it while it was down. So refusing those would stop sound nodes at the upgrade.
One such swap costs a ledger at most one copy until the check after the start has made it again, as one bad disk does. `ForgetfulDisksTest.aStoreThatWasSwappedAtTheUpgrade…` shows that the store is taken.

**A race in the test.** At first one node wrote both of its ledgers. Calling node 0 slow for the second also moved the idle first to node 1, if the stop came a tick later. Node 0's store then had no ledger that was not node 1's,
which is the case that is taken. A wait of a second before the stop showed that. Each ledger now has its own writer, and the test checks where the copies are.
They are also sealed first, so that it passes whether or not a generation has been raised by the stop.
