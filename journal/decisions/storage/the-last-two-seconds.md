# A store that goes back by less than a generation

**Superseded by [receipts on a fourth node](receipts-on-a-fourth-node.md),** which mend both losses from four nodes on, without the voters.

## Problem

A store and the catalog raise their generation within 2 s of a change. A store that loses less than that, or only the end of a file, has the same bytes as one that never got those entries. Only the other copies know better.
Two rules let a seal go on without them: two denials after a start, and the denial of a witness. Tests on real bookies lost entries by each.

## Options

Only the last three were built, so the other figures are arithmetic.

| Option | Cost |
|---|---|
| Raise the generation before each acknowledgement | At 60 syncs a second, 200 nodes ask the voters for 12,000 writes a second. Every election stops all ingest. It still misses the end of one file. |
| Raise it more often | Only a shorter gap. |
| Have the writer note each entry on a fourth disk | A second round of syncs for every append. That node may be the missing one. |
| Never seal without all three copies | Any one failure stops the cluster. |
| Note each entry with the voters before it is confirmed | A write of theirs for each append. [Tried](#noting-each-entry-with-the-voters), and not shipped. |
| Wait for the third copy if the other two have both restarted | An operator must act if any node stays dead after a power cut. Built, and taken back. |
| **Have a witness compare its generation first** | Two small reads. [Chosen](../../bugs/storage/witness-from-a-snapshot.md). |

## The wait for the third copy

It worked. Only that node or the operator's word ended the wait. The word was the file that starts the voters without one, which a voter passed to the catalog, tied to the missing node's generation so that it lapsed once the node had run.
Seven real nodes that started without one still waited after 50 s, named it, and published all links 2 s after the word.

I had missed that a damaged store is set aside only after its ledgers are sealed. So a node also had to excuse itself once its store had not opened for 20 s.

It was taken back because it breaks a promise by an ordinary fault, to mend a loss that takes three. A cluster is to resume after a power cut with two copies of each open ledger, and among hundreds of machines one will often stay dead.
The loss needs that too, and also two disks that lose synced data while the missing one does not. No rule of sealing has both: the two that answer have the same bytes whether they lost the entry or never got it.
`ForgetfulDisksTest.twoDisksThatAreAMomentOldDoNotOutvoteAThirdThatStaysAway…` shows the loss, and is expected to fail.

## A snapshot of memory from the last moment

Take a ledger on A, B and C whose writer is on B. B and C fail.

- In one history A was paused for a moment, and never got entry e.
- In the other, A's machine was saved with its memory at that moment. A took e, the writer confirmed it, and A was ended before its next raise and put back.

Every running process and every disk in reach is the same in both. The first is two failures and a pause, which the cluster must carry on through. Whatever does so ends the ledger before e in the second too.
Only a write outside the three before each acknowledgement would tell them apart, and two failures may take that away as well unless it goes to the voters.

So the loss now takes a snapshot of memory from a node's last 2 s, restored while both other copies are down and before anybody has sealed the ledger. `RestoredMemoryTest.aSnapshotOfItsLastMoment…` shows it, and is expected to fail.

## Noting each entry with the voters

A fix is to be kept even if it costs speed or availability, so both losses were judged again. Each has a twin that no seal can tell from it, and through which the manual promises to carry on:

| Loss | Its twin |
|---|---|
| Two stores lose their last 2 s, and the third stays away | A power cut after which two copies of the ledger are back |
| A snapshot of memory, while both other copies are down | Two nodes fail, and a third pauses for a moment |

So any wait that prevents a loss breaks that promise. The only other way is to tell the twins apart, by a record elsewhere of what was confirmed. A cluster of one node already keeps one with its voter.
I turned that on for all ledgers, which takes three lines.

| Five nodes, 100 batches a second, one run each on busy cores | As shipped | With the notes |
|---|---|---|
| The voters' writes a second | 9 | 107 |
| Acknowledgement, median and p99 | 20 and 53 ms | 25 and 65 ms |

The test of the two stores then passed. That of the snapshot did not, since it stores its last entry past the writer. By reading, a confirmed entry would be safe there too.
Tests that move copies failed, since the trial kept the note under a ledger's first holder. That could be mended.
`NodeFailureTest.theStoreOutlivesZooKeepersOutage…` failed by design: it requires that appends go on while the voters are away.

**So a fix is possible, and it is not shipped.** The voters' load would follow the appends of all partitions, where now it follows time. Those writes would queue with the coordinator's lease and with every publication.
[Merely opening 6,000 journals](../cluster/coordinator-at-full-size.md#1000-nodes-on-one-core-voters) has overloaded small voters. I expect it to break the promise of 90 s on hundreds of nodes, but did not measure that.
The next try should gather each node's notes into one write, pace those by the cluster's size, and run at full size.
