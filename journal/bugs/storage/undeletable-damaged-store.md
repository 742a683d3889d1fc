# A damaged store that could not be deleted restarted the sound one for ever

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

One bit flipped in the inode of a ledger's file. The store was set aside and refilled, as documented. From then on the bookie failed once a second, and each start made all journals of the cluster roll.

## Cause

The deletion of the old store shared a `try` with the check of the running one, so its failure counted as the bookie's.

## Fix

A clean-up that fails is logged, and deletes all that it can. The same mistake was in three more places.

- The deletion of dead ledgers ended its round at the first file that would not go.
- A second store to be set aside was deleted in place, which a bad file would have stopped halfway. It is now renamed first.
- A ledger whose file would not open was never repaired, since the repair appends to that file. After 60 s of that the store is now replaced. Renaming only the file was my first thought, but a bad inode refuses that too.
  On two nodes a store is never replaced by itself, so there the node stays `recovering`, and its log names the ledger.

## Tests

`BadDiskTest.whatCannotBeDeletedLeavesTheBookieAndOtherDeletionsAlone` and `aLedgerWhoseFileNeverOpensIsRepairedInANewStore`.

## Cost

None.
