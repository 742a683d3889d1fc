# A test of zones went on before the nodes knew of each crowded ledger

**Found by** CI, where `SpreaderTest.writesGoOnWithoutAZone…` failed once.

**How it showed.** All nodes said that their copies were in place, and one ledger still had none in the returned zone.

**Cause** (read, and not reproduced). The test waits until the nodes know of the shortfall in three ledgers. It summed their counts, but both nodes of a zone may count the same ledger. The third ledger's new holder had not yet polled the catalog.

**Fix.** The test also waits until each new holder has taken its request. Its assertions are unchanged.

**Left open.** In that moment the product does call the copies complete. All three exist, but not in three zones. The node that moved the copy could stay busy until its request is taken.
