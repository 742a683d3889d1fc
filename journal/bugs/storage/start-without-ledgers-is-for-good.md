# A single node that had started without its ledgers never started again

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

One start was cut short. The next ones ran without `ledgers/`, and exited as documented. With the folder back, every start exited too, for want of a ledger that had never held a link.

## Cause

The cure rested on a seal failing. A ledger that is closed already needs none, so the journal created its next ledger in the stand-in folder, and entered it in its manifest before any read had failed.

## Fix

A single node whose store is behind the catalog, be it empty or old, stops before its bookie starts (`StoreGeneration`). Larger clusters had the same hole when all of a new ledger's
stores were stand-ins: see `volumes-not-mounted.md`.

## Test

`ForgetfulDisksTest.aSingleNodeDoesNotStartWithoutItsLedgers`. `SoleCopyTest` rolls a store back to test the catalog's note of the last entry, and now hides that store's age first.

## Cost

None.
