# A node with old metadata deleted the only copy of newer links

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

A single node was started with an old copy of `metadata/`. It resumed in silence, published a window again without its 100 links, and deleted 16 of its 32 ledger files.

## Cause

All that said how far the metadata had reached was inside `metadata/`. The bookie deletes any ledger that the catalog does not list.

## Fix

Keeping the catalog's position among the ledgers was the suggested fix. It fails after a few refused starts, since each begins a new epoch, and the old
catalog's position soon overtakes the mark. The number must be one that only the store itself raises. That is `StoreGeneration`: a store that is ahead of the catalog stops its node, at
a start or before it deletes a file. This covers clusters of any size whose voters have all gone back.

The generation lags by up to 2 s, and does not see changes that touch no ledger, such as a watchlist's. A single node therefore also keeps an exact mark of its
metadata's position outside `metadata/` (see `power-cut-hides-damaged-log.md`), and refuses before ZooKeeper starts.

An old copy of the whole directory still cannot be seen: nothing is left that knows better.

## Tests

`ForgetfulDisksTest.aStoreDoesNotStartUnderAnOldCatalogAndDeletesNothing` and `BootGateTest.aLoneVoterRefusesAnOldCopyOfItsMetadata`.

## Cost

A copy of a running node's directory that was not taken at one instant may now be refused. The message names the file to delete to use it all the same.
