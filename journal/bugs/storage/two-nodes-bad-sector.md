# One bad sector stopped a cluster of two for good

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

One sector in an open ledger's file could not be read. After a start of both nodes the cluster never got ready, although the other node had every entry.

## Cause

A bookie that has met a read error denies nothing, rightly. On two nodes a seal needed both to deny, and repair seals first.

## Fix

By the rule in `two-disks-outvote.md`, a copy that has failed to read a ledger for 20 s is gone, and the other decides. The bad copy is still asked for each entry, and what it can show is kept.

I also considered letting the bookie deny entries beyond its last note. That would save the wait, but not help with a bad sector at the file's end, nor with a damaged entry that only one node ever had.
The rule covers all three.

## Test

`ForgetfulDisksTest.oneUnreadableCopyOfTwoDoesNotBlockTheSeal`.

## Cost

Such a start takes 20 s longer. If the error passes later and the other disk was a moment old, entries are lost that waiting would have saved. That takes two bad disks of two.
