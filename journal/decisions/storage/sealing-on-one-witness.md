# One copy may seal a ledger, if its process has seen everything

## The problem

On ten nodes, two or three were killed or paused five times, and each time publishing stopped until they returned, for as long as 101 s. A seal needed two
of a ledger's three copies, and among the 32 open ledgers of two dead owners some had two copies on those same two nodes. Nothing was lost: a confirmed entry is
on all three copies. The second denial was there only because a disk can forget, and cannot always tell (`two-disks-outvote.md`).

## Options

| Option | Two of ten down | Why not |
|---|---|---|
| Trust any one denial, as BookKeeper does | goes on | One old disk cuts a ledger short. That is the bug that the second denial mended. |
| Five copies, three denials | goes on | Two thirds more disk and network, all the time. |
| Fixed groups alone | stops for 2 pairs of 9 at best | It lowers the odds, and promises nothing. |
| Trust one denial from memory | goes on | Chosen. |

## The rule

Let E be the three nodes of a ledger's last fragment, in the record that the seal has put in recovery. A *run* of a bookie lasts from the opening of its store until
that is closed. A *witness* is a run that was not listed for the ledger when it began. **If a witness in E denies entry e of that fragment, e has not been confirmed and
never will be.** The seal may then end the ledger before e, whatever the other two would say and whatever any disk has forgotten.

## Proof

1. *The writer confirms e only after every node of E has acknowledged it.* Its quorum is all three. It changes the nodes only by a conditional write of an open record,
   confirms nothing while such a write is under way, and begins the new fragment at its first unconfirmed entry. It then forgets the acknowledgements of the nodes that it has
   replaced. Recovery freezes the record, so E is final. One gap in BookKeeper's client had to be closed: see below.
2. *No earlier run of the witness's node has acknowledged e.* An entry is sent to a node only after the catalog lists that node for the ledger. A run reads its node's list after a write
   through the quorum, before it serves, and after the last run has ended: the directory is locked, and a replaced machine gets no new copy. A node stays listed until the ledger is deleted.
   So whatever an earlier run was sent, this run finds listed, and it is no witness. The storage port proves which node answers.
3. *The witness has not acknowledged e before its denial.* It notes each entry that it stores in memory, before it acknowledges it (`StoredLedger.takenInRun`). If its file lacks such
   an entry, it answers with an error and not with a denial.
4. *The witness does not acknowledge e after its denial.* The seal's read fences the ledger first, in memory and under the lock that appends take.
5. *No later run acknowledges e.* By then the node is listed, so a later run finds the ledger in its list. A run refuses the writer of every ledger that it found there.

By 2 to 5 one node of E never acknowledges e, and by 1 it is never confirmed. Entries are confirmed in order, so no later one is either. The seal starts from an entry that some copy shows to be confirmed,
and keeps every entry up to the first that no copy shows. So every confirmed entry is kept. No step reads anything from a disk that could have gone back.

`WitnessModelTest` tries every interleaving of one entry, three bookies, a seal, forgetting disks and restarts, against the real `SealRule`. It finds no loss, and it finds one as soon as any of the
bookie's parts in steps 2 to 5 is left out. `TwoFailuresTest` does the same cases on real bookies.

**What the proof assumes** is that a process's memory does not go back in time. A virtual machine that is restored from a snapshot with its memory breaks that, so a seal now [has its witness check](../../bugs/storage/witness-from-a-snapshot.md).

## What the proof found

I began by believing that the existing vote `DENIES` was already such a witness, and that one line of `SealRule` would do. Writing the steps down found four holes.

- **Step 1.** BookKeeper's client picks an entry's nodes, and queues the entry a moment later without a lock. If a change of nodes completes in between, the entry goes to the old three and can be confirmed
  there, though the record names a new node that never saw it. Two denials had hidden that. `LedgerWriter.send` now compares the record before and after, and does not confirm such an entry.
  I found this by reading the client, and have not seen it happen.
- **Step 3.** A running bookie noticed that its file had lost its *last* entry, but took a hole before that on the file's word.
- **Step 5.** A denial is sent before the fence is synced. After a restart the bookie asked the catalog whether the ledger was open, and a deposed leader can answer that with a stale yes.
- **Kept entries.** The seal keeps entries that only the witness may have. If that disk were then lost, the closed ledger would lack them for good, after the loss of a single disk. So the seal first copies those
  entries to two other nodes, and closes the ledger with a last fragment on those. It is why the rule applies only while two other nodes are up, which takes five nodes. In a smaller cluster nothing
  can be written with two down, so waiting costs nothing there.

## Why a cluster nearly always has witnesses

A start seals the open ledgers that the node holds, and `fully_replicated` waits for that. From then on every copy of every open ledger is a witness. After a start of all nodes none is, so that still needs two copies of each ledger:
see `copy-groups-and-zones.md`. The rule for those is unchanged, and so are `SealRuleTest`, `ForgetfulDisksTest` and `BadDiskTest`.
