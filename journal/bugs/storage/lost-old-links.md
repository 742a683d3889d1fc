# One flipped bit in old links kept a single node unhealthy for a day

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

The node took links and published windows, but `/health` stayed 503, so a load balancer sent it nothing until the links had expired.

## Cause

Repair tried for ever to fetch an entry of which there was no other copy, and the node counts as recovering while repair has work.

## Fix

Once a repair has shown that an entry is gone for good, the ledger is logged as an error and set aside. Reads that need the entry still fail and name it. The scrub still visits the ledger, and
forgets the loss if the file is put back. A read error that may pass is no such proof, and keeps the node recovering as before.

## Test

`SoleCopyTest.aNodeThatCanDoNothingAboutALossIsNotKeptRecovering`.

## Cost

The status no longer shows this loss. Only the log and the failing reads do.
