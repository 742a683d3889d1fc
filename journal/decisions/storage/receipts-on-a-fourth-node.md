# Receipts on a fourth node

## Problem

Two tests lost confirmed entries on real bookies, and [the last two seconds](the-last-two-seconds.md) explains why no rule of sealing could mend them:

- Two stores lose their last 2 s, and the third copy stays away.
- A node is put back from a snapshot of its memory from its last 2 s, while both other copies are down.

In each, the copies that answer have the same bytes as in a harmless history, through which the cluster promises to carry on. Only a record outside the three copies tells the two apart.
That record must not break three other things: carrying on without any two nodes or a zone, appending while the voters are away, and keeping the voters' load independent of the traffic.

## Options

Only the last was built. The others were reasoned through.

| Where the record goes | Why not |
|---|---|
| To the voters, one write for each node's ledgers | Gathering saves little, since a node of 200 has only a few appends a second, and seldom two at once. So the voters would still write about once for each append in the cluster. Every election would stop all ingest. |
| To a fourth node, while the copies are still syncing | It would cost no time, but could only say "sent". A writer that died with a second copy would leave a record of an entry that the last copy never got, and the seal would wait. That breaks the promise about two failures. |
| Each bookie tells a partner before each sync | This mends the snapshot. But after a crash a store may rightly lack its last sync, so it cannot mend the two disks. |
| A fourth copy of the entry | It would cost no time either, but a third more bytes on every disk and line. |
| To a fourth node's memory | A power cut loses that, and a power cut is when disks lose writes. |
| To any of several nodes, or to none if none answers | A writer that is cut off with one copy would confirm an entry without a record, just when the rest seals on one witness. |
| **To one fourth node that the ledger's record names, after the copies have synced** | Chosen. It costs a second sync in turn. |

## The design

The fourth node is the ledger's *notary*, and what it syncs is a *receipt*. A receipt is never false, since the copies had synced the entry first. So it makes no seal wait in a harmless history.

- **The notary is the writer's own node if that has no copy.** Any fourth node makes a loss take four faults. The writer's own is the only one whose failure cannot hold the writer up. It is also often down when the ledger is sealed, and the seal then has what it had before.
- **Receipts use what bookies already have.** They are an entry of the ledger for probes, and share the syncs of the store's journal. All that come during one write share the next.
- **A change of notary is a write to the ledger's record.** It stands for a receipt of everything so far, and fails once a seal has begun. So the voters are needed as often as for moving a copy, and never in a steady cluster.
- **A seal's question fences the notary.** My first design lacked that. A writer could then pause between the copies' answers and its receipt, be sealed short by a restored witness, wake, and confirm.
- **A silent notary is given up like a silent copy.** Waiting for it would turn two failures into a stall.

Each store also saves, at each checkpoint, how far its own files reach. That needs no fourth node, and finds a file that has lost its end while the rest of the disk is sound.

## What is left

**Three nodes have no fourth.** If two whole disks go back and the third stays away, the voters on those disks have gone back too, so noting entries with the voters would not have helped either. The earlier trial passed its test only because that test cuts
single files, and keeps its voter on a disk of its own. The saved ends pass it for the first of these reasons. `ReceiptsTest.norDoTheyInAClusterOfThree` puts whole disks back, and is a known bug.
The only remedy is to wait for the third node after every power cut, which was [built and taken back](the-last-two-seconds.md#the-wait-for-the-third-copy).

## Tests

`RestoredMemoryTest.aSnapshotOfItsLastMoment…` had to be replaced. It stored its last entry past the writer on two nodes, stopped them, and required a seal to return that entry, which no running node had ever seen. It now has the writer confirm the entry,
takes it out of the running witness's memory and files, tries a seal, and requires the entry once the others are back. That and `ReceiptsTest.twoWholeDisks…` fail if the seal does not ask for receipts.

My first file of ends was replaced by a rename, which the simulated power cuts of `LedgerStoreTest` cannot model. Numbered files need no rename, and that test is unchanged.
