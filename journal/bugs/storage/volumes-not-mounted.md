# One start without some volumes ruined a cluster for good

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

After a power cut, some nodes started on empty directories. With every volume back and whole, the cluster stayed down: "Ledger N has lost its entries". It took two
missing volumes of five, or three of four in a cluster that had once grown.

## Cause

There were two. Empty stores denied entries like any other, so open ledgers were sealed as empty, and the catalog took that seal before anybody looked at it.
And the voters' refusal to go on with most disks empty was switched off for good by the first change of voters, since new voters are empty by right.

## Fix

An empty store knows that it is behind the catalog, and its answer is no denial (see `two-disks-outvote.md`). No ledger is closed before its header.

The lineage in the metadata (see `clone-mixed-in.md`) records the latest set of voters that has written, and the refusal is back from then on. Before that it allows only as many empty
disks as the change can have added, and one more.

Two more traps came up while I thought the cure through.

- If a stand-in raised its generation, the real disk would come back as an old one. With all volumes missing, every copy would then be "old", and no ledger could ever be sealed. So a store's
  generation stands still until it has been refilled.
- A journal whose last ledger was closed needs no seal, and would go on in a new ledger that lies on stand-ins alone, which is `start-without-ledgers-is-for-good.md` on three nodes. Stores that are being
  refilled now take no ledger that only such stores would hold.

## Tests

`ForgetfulDisksTest.aStartWithoutAnyVolumeChangesNothing` and `twoEmptyOrOldDisksWaitForTheThirdHoweverLongItIsAway`, and `PollTest`.

## Cost

A cluster that has been changed and then loses most voters' disks needs an operator, as one that was never changed did already. A ledger that was created and never written
stays open until its owner deletes it, within 10 minutes, and a retirement waits for that.
