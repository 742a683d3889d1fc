# After a power cut, a single node dropped damaged metadata writes in silence

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

A change of a watchlist was confirmed, the power was cut, and one bit flipped in that write's record. The node started without the list, and without a word.

## Cause

Damage is told from a torn end by the mark of how far the log had reached. That mark was never synced, on the ground that a mark which falls behind only claims less. Among several voters that is
harmless. A lone voter has no other witness.

## Fix

A lone voter syncs a mark before it confirms a write. Taking a sound record behind a bad one for damage would have been free, but misses the last record, which is the one that a power cut harms.
The mark lies outside `metadata/`, so that it also shows an old copy of that folder.

## Test

`BootGateTest.aLoneVoterSeesDamageThatAPowerCutHasLeftUnmarked`.

## Cost

One more sync for each commit of a single node's metadata. Larger clusters pay nothing.
