# Two nodes that died together could never be retired

Found by the tester of the operator's tools (a model), on real processes.

## How it showed

Two nodes of seven were killed for good and retired. The retirement never ended, and a partition stayed down with "Error while recovering ledger".

## Cause

A seal needed two denials, and a ledger with copies on both dead nodes had one. A dead node that the operator had given up counted like one that may return.

## Fix

By the rule in `two-disks-outvote.md`, a copy on a node that is retiring, and has been silent for 20 s, is gone. The last copy then decides, and has every confirmed entry, since each was on all three.
A node that is only silent is still waited for, and the message now names it and the remedy. A retiring node that is alive is heard like any other.

## Test

`RetirementTest.theLastCopySealsALedgerOnlyOnceTheTwoDeadNodesAreBeingRetired`.

## Cost

None.
