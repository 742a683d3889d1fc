# Leads on storage that needed no change, or can have none

Rechecked by the fixer of storage (a model), by reading the code and with the tests that are named.

| Lead | Today |
|---|---|
| Old metadata on one node, or on most voters | Seen by the stores' generations, and by a single node's mark (`ForgetfulDisksTest`, `BootGateTest`). |
| A single node's whole directory goes back | No fix is possible. Everything that the node can read is as it once truly was, so it would need a witness on another disk. The README now says so, where it said "never wrong". |
| Two forgetful disks outvote the third | They do so only if neither knows its age, which needs both to have lost no more than their last 2 s or the ends of files, and the third to be silent for 20 s. Two more ways are [closed](store-without-a-generation.md) [now](disks-back-after-stand-ins.md). |
| One leftover directory among empty voters that have been changed | Refused once those voters have written (`PollTest`). Before that the stores still deny nothing. |
| A directory of a clone | Its metadata is told apart by its lineage, its store by its generation, and [its list of nodes](../cluster/list-of-a-copy-spreads.md) by the voters. A clone's store that is behind is refilled. |
| Two nodes, and an entry that reached one and was damaged there | The unreadable copy counts as gone after 20 s, and the other's denial ends the ledger (`ForgetfulDisksTest.oneUnreadableCopyOfTwo…` has the rule). |
| A passing error sets all stores aside | A store goes aside only after running bookies have sealed its ledgers and shown their ends, and is deleted only after the refill. |
| `fully_replicated` over a damaged open ledger, or damaged files of a voter | Both are read back, and turn it false (`BadDiskTest`, `BootGateTest`). Damage that has not been read yet cannot be known. |
| A retired voter's settings stay recorded | No voter can be retired (`Steps`). A replacement takes over its id, and with that its record. |
| A `--grace` that was raised under 0.3.0 is missed by a node that leaves it out | That release stored it nowhere, and gave such a node the default too. The changelog says to keep giving it. |
| The control record's version is an `int` | Not changed. It lasts 27 years at the lease's pace, and 80 days only at 300 commits a second without a pause. |
| The metadata's leader changes its own tree outside a write | Nothing in the code writes to that tree but ZooKeeper's own commit, so it takes faulty memory. Not changed. |

## A process that is resumed from a snapshot of its memory

It could write other records under a stamp that it has used. That needs its journals to be still its own. If it was silent for as long as a failover takes, they are not: their ledgers are sealed and their manifests have moved on.
So it takes a machine that goes back in time within about two seconds, or a single node.

Having bookies refuse a second, different entry under one id was considered. It does not help: the writer would end the ledger after the last entry that it remembers, and lose the later ones all the same. It is the same case as
all disks going back together, and was not tried on real machines.

## Where the documents disagreed

| Sentences | Settled |
|---|---|
| Four nodes carry on, or five are the fewest | Four do. The other pages now say so. |
| Fewer than five are never wrong | Not a single node on an old copy of its whole disk. See above. |
| Two nodes repair a damaged disk, or stop | They [repair it](two-nodes-unopenable-file.md). |
| A start needs a majority, or more voters | The boot gate's numbers hold, since they protect confirmed writes. The other pages point to them. |
| Never stop a node, or stop a sick one | A sick node may be stopped if it is the only one that is not up, and its disk is kept. |
| Damaged scratch space stops no node | [True now](../loop/damaged-scratch-of-a-bundle.md). |

## A seal that meets a denial first

The lead was that a seal takes a ledger for blank at the first denial, and then waits for a dead third copy. It cannot. The search for a last entry stops early only at a copy that has been running since it got
the ledger. That copy's denial of the next entry is one with which the rule does not wait for the third, blank or not. If it restarts in between, the seal is tried again. I had changed the code before I saw that, and took the change back.
`SealerTest` has the order of answers.

## An old disk, and peers that have all left and returned

A voter's old list says that the hosts of all its peers have left. They have come back since, and offer a later list. To that voter they look exactly like retired machines that lie, which
the check of certificates is there to keep out. Its `--nodes` is no witness, since that usually names the first hosts. So the voter stayed shut out,
until [signed changes of the voters](../../decisions/security/signed-changes-of-voters.md) told the two apart.

## A handover that never gets ready

`fully_replicated` waits for handovers, so the lead was that it could stay false for good. A handover is only planned where the partition fits, and its taker then loads it whatever its room for standbys. It needs only the owner's
answer and the journal. A node that lacks either has a fault, and the flag is rightly false. `SettlingTest` tries what else might hold it up: no standbys, standbys on disk, a cancelled job, a failing one, a held window, and a disk without
room for copies. All settle with no change to the code. This was simulated, and not run on real processes.
