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

## What it costs

These are three runs each of `bench whole --batch 500 --hub 0 --removals 0 --lookups 20 --phases calm,kill`, in turn, on a 32-core virtual machine that ran four clusters side by side on one disk. The build was `e62ded38`, whose switch gives no ledger a notary.
Cores and writes are those of the 20 s before the kill. The nodes were still compiling, which is why acknowledgements are slow.

| | Without receipts | With them |
|---|---|---|
| *Five nodes on six cores, 300,000 links a second. Every answer was exact.* | | |
| The voters' writes a second | 11.1; 11.0; 12.1 | 9.4; 10.7; 9.6 |
| Cores | 4.58; 4.47; 4.37 | 4.56; 4.53; 4.61 |
| Acknowledgement p99, ms | 224; 171; 86 | 188; 165; 147 |
| The same around a kill | 339; 994; 943 | 386; 672; 996 |
| From acknowledged to readable around a kill, p99, s | 2.0; 3.1; 2.9 | 2.4; 2.7; 2.9 |
| *Sixteen nodes on 15 cores, 50,000 links a second* | | |
| The voters' writes a second | 15.7; 15.0; 14.7 | 15.3; 15.3; 15.2 |
| Cores | 4.39; 4.52; 4.04 | 4.43; 4.55; 4.47 |
| Calls that write, a second | 5,170; 5,110; 5,130 | 5,650; 5,660; 5,650 |

So the voters' load does not change, where the earlier trial took it from 9 to 107 writes a second. Processor time rises by 1 to 2% at the median, which is less than the runs differ. An acknowledgement waits for one more sync in turn,
which these runs are too noisy to show. On a disk that takes 10 ms for a sync, expect 10 to 20 ms more.

The six runs on sixteen nodes [ended without their answers checked or their latencies](../ingest/what-a-request-costs.md#a-lead), with receipts and without. An earlier set, with 32 nodes, passed its time limit and gave no figures. Nothing larger has run.

Further runs had eight cores of a machine whose other load changed from minute to minute, at 20,000 links a second. They do not settle what receipts cost in time on many nodes.

| One run each | Without receipts | With them |
|---|---|---|
| Sixteen nodes, one run after the other, both exact: the voters' writes a second | 15 | 37 |
| Acknowledgement p99, ms | 118 | 1,114 |
| Until readable around a kill, p99, s | 1.8 | 9.3 |
| Nine nodes, both runs at once on the same starved cores: the voters' writes a second | 29.5 | 30.3 |
| The lag of their last windows, s, when the time limit ended them unchecked | up to 69 | about 40 |

The first pair looks bad. I take it for the other load, because the pair that shared its load showed no difference, and because a starved run of sixteen nodes without receipts, at 50,000 links a second, had 64 writes a second and a lag of 57 s.
That is not proof. Two more runs of sixteen with receipts did not get ready within 30 s on starved cores. The comparison should be repeated on quiet machines.

### Sixteen nodes on a quiet machine

0.6.0 and `bb63836b` then ran in turn on a 32-core machine that ran nothing else. The second has all changes up to then, so this bounds what receipts cost, and does not measure them alone. Every answer was exact.

    windlass bench whole --nodes 16 --cluster-option=--memory=2g --cluster-option=--partitions=64 --accounts 1000000 --links 50000 --hub 0 --removals 0 --lookups 200 --warm-up 25 --windows 25 --phases calm,kill

| Three runs each | 0.6.0 | With receipts |
|---|---|---|
| Acknowledgement p99, ms | 22; 21; 22 | 27; 25; 24 |
| The same around a kill | 23; 24; 24 | 27; 29; 30 |
| From acknowledged to readable around a kill, p99, s | 1.07; 1.14; 1.09 | 1.08; 1.09; 1.09 |
| Processor time of the whole run, s | 754; 716; 712 | 749; 758; 744 |

So an acknowledgement takes 3 to 5 ms longer at the 99th percentile, and the bad pair above did not repeat.

## What is left

**Three nodes have no fourth.** If two whole disks go back and the third stays away, the voters on those disks have gone back too, so noting entries with the voters would not have helped either. The earlier trial passed its test only because that test cuts
single files, and keeps its voter on a disk of its own. The saved ends pass it for the first of these reasons. `ReceiptsTest.norDoTheyInAClusterOfThree` puts whole disks back, and is a known bug.
The only remedy is to wait for the third node after every power cut, which was [built and taken back](the-last-two-seconds.md#the-wait-for-the-third-copy).

## Tests

`RestoredMemoryTest.aSnapshotOfItsLastMoment…` had to be replaced. It stored its last entry past the writer on two nodes, stopped them, and required a seal to return that entry, which no running node had ever seen. It now has the writer confirm the entry,
takes it out of the running witness's memory and files, tries a seal, and requires the entry once the others are back. That and `ReceiptsTest.twoWholeDisks…` fail if the seal does not ask for receipts.

My first file of ends was replaced by a rename, which the simulated power cuts of `LedgerStoreTest` cannot model. Numbered files need no rename, and that test is unchanged.
