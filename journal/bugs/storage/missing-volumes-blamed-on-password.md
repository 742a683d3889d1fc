# The status blamed a password for missing volumes

Found by the tester of the fixes to storage, on real processes.

## How it showed

Three or four of five nodes were started without `ledgers/`. The cluster waited, as it should, but `blocked_by` said that a partition
"cannot be restored: Attempted to access ledger using the wrong password". That names no node and no remedy. Nothing was lost, and all links were there once the folders were back.

## Cause

An empty or old store answers for a ledger that it has forgotten with BookKeeper's code for unauthorized access, since the protocol has no better one (see
`two-disks-outvote.md`). A seal knows what that means. A plain read of a closed ledger passed on BookKeeper's own text.

## Fix

`LedgerClient.readSome`, through which all reads and repairs go, turns that code into a message that names the nodes of the copies and the remedy.

A node of 0.3.0 still shows the old text during an upgrade. If every store of three is a stand-in and no ledger needs reading, the status says "Not enough non-faulty bookies", and only the nodes' logs name the disks.

## Test

`ForgetfulDisksTest.aReadThatFindsOnlyEmptyDisksNamesThemAndTheRemedy`.

The review also found that `BadDiskTest.anOldOrEmptyDiskCutsNoLedgerShortWhileAnotherNodeIsDown` had come to try only one of its 40 ledgers while the third node is down. It tries all again, and demands a refusal from an empty disk.

## A wrong guess

A seal starts from the first copy's last entry, so an old disk might make it walk through a long ledger one entry at a time. After 40,000 small batches, on a loaded machine, a start with an old disk took 5 to 15 s, against 6 s without one and 8 to 11 s in 0.3.0. That is no stall, so it was left.

## Cost

None.
