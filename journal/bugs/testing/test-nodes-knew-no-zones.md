# A test's nodes did not know each other's zones

**Found by** CI, where `SpreaderTest.writesGoOnWithoutAZone…` failed. On busy cores it then failed 3 runs of 32.

**How it showed.** All nodes said that their copies were in place, and one ledger still had none in the returned zone.

**Two wrong fixes.** The guess from reading was that a new holder had not yet polled the catalog. A wait for that in the test was refused by its second reader, since it would hide a bug of the product.
Keeping the moving node busy until that poll changed nothing: 3 runs of 30 failed.

**Cause.** Printing the nodes' state showed that the ledger stayed crowded, and that its new holder knew no zones at all. A real node follows the list of nodes. Those of `TestCluster` learn the zones only
at their start and when they create a ledger, and they start side by side.

**Fix.** Each node creates and deletes a ledger before the test begins. The faults, waits and assertions are unchanged. None of 48 runs failed.
