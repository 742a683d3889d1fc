# Once its first peers had been replaced, a node with a new disk never joined

Found by the tester of the operator's tools (a model), on real processes.

## How it showed

All three machines were replaced in turn. Node 0 was later started on an empty directory, and waited for ever for peers at addresses that had been given up. The cluster took no links.

## Cause

A node took a list that it was told only if that began from the list that it had been started with. For a node that came by a step, that is never so. It could only ask, and only at its configured addresses.

## Fix

A node that has no agreed list also takes one that has its own id at its own address, from a caller that belongs to a cluster. A node whose directory names another cluster refuses the call before that, as it always did.

## Test

`ForeignDirectoryTest.aVoterOnANewDiskIsToldOfItsClusterThoughAllThePeersThatItKnowsHaveMoved`.

## Cost

An empty node that is meant for a new cluster joins an old one, if that still runs and lists the same id at the same address.
