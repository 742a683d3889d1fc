# The conversion of an old store dropped a damaged entry in silence

**Found by** the tester of the operator's tools (a model), from the code.

**How it showed.** The conversion passed over every entry with a wrong checksum. In the middle of a ledger that gives an error when it is read. But the last entry of an
open ledger was then denied, and a single node of `3271256` has no note in the catalog to contradict that. It sealed the ledger one confirmed entry short.

**Fix.** A crash tears only the end of a file. So a bad entry that is the next of its ledger, and ends before a sound entry begins, is converted as it is. The bookie
then answers for it with an error, and a single node waits and names the ledger. A sound copy in the old journal takes its place, and a larger cluster repairs it.

**What cannot be seen.** Damage to the very last entry of a file looks like a torn write, and so does damage to the length or ids of a ledger's last entry.

**Test.** `LedgerStoreTest.anImportDoesNotDenyALastEntry…`.

**Cost.** A power cut that stored a later write and tore an earlier one, in the last run before the upgrade, now looks like damage.
