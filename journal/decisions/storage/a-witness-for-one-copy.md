# A witness for a store with one copy

## Problem

A single node published three windows and was killed, and the end was cut off its bookie's journal. It started, and served
24,815 of a window's 32,974 rows with a 200. Sealing asks the bookies where a ledger ends, and the only one said "here".
A cut that took only links of the open window left no trace at all.

## Options

| Option | Trouble |
|---|---|
| Put each state journal's end in the commit record | It covers no links, which are acknowledged long before a commit. It also makes the commit grow with the partitions. |
| Put the end in the journal's manifest, now and then | Whatever was acknowledged since is not covered, and that is just what a cut takes. |
| Put it there before each acknowledgement | It is exact, but the repairer seals open ledgers at every start and knows no manifest. One start with a volume unmounted would close every ledger as empty, for good. |
| Keep the synced length of the journal in a file beside it | It sees a cut, but not a missing or old `ledgers/` directory, nor an entry that the replay drops. |
| Note the last entry in the catalog before each acknowledgement | Chosen. |

The catalog refuses to close a ledger short of the note, whoever asks. That holds for every journal and attachment, and
keeps the store's contract where it is stated. The note is the data of an index znode that was there already, so it
goes with the ledger, and a ledger of 0.2.0 simply has none.

It is written only for ledgers with one copy. With more, another bookie is the witness, and a write to the voters for each
append would not scale. It must come after the sync, not beside it: a note that ran ahead would turn an ordinary crash into
a false alarm. One write is under way for each ledger, and covers all that was synced meanwhile.

On a busy shared machine, in three pairs of runs, the median acknowledgement of one link went from 2.3 to 2.4 ms to 3.7 to
3.9 ms. Eight clients with batches of 10,000 sent 3.7 to 4.8 million links a second before, and 3.7 to 4.4 million after.
Twelve kills under load raised no false alarm, and lost none of 8,333 acknowledged batches.

The catalog's own log has a witness already, the `reached` mark of the [boot gate](boot-gate.md).

## Who stops

My first plan was to stop the node as soon as its start-up check found any entry missing. One bad bit in raw links that
were about to expire would then have kept down a node that could serve every window and take a backup. So the store only
names the loss. A read fails with that message, and a restore, which would otherwise try for ever, stops the node.

BookKeeper's client reports a bookie that is down and an entry that is gone in overlapping ways. After a failure we
therefore ask the bookie for the entry directly, and then ask the catalog whether the ledger still exists.

## The length field

The replay allocates whatever length it reads, on the heap, and the node exits when the heap is full. There is no hook, so
we walk the lengths first. There are three ways to a wild length: a record's own, a key's inside a record, and a damaged
header, which makes the file pass for an old format whose first length is the letters `BKLG`.

## Compaction

Compaction copies every entry of a live ledger that it finds in a file, and points the index at the copy. After a repair
that brought the damaged bytes back. Dropping entries with a bad checksum mends only that: after a damaged length the scan
loses its way, skips intact entries, and the file is deleted all the same.

Reading every file through the index is right, but costs a lookup for each entry on the node. So a file is checked from
end to end first, and only one that fails is read that way.

Two things went wrong on the way.

- My first test passed on the old code. Sealing had stored the garbage ledger a second time, beside the repaired entry, so
  that file was compacted next and happened to undo the harm.
- Files that were open at a stop have no list of their ledgers, and are scanned for it. With the careful scan such a file
  counted only its indexed entries, seemed fully in use, and was never compacted. What the scan leaves out now counts as garbage.

A closed file's list of ledgers has no checksum. If that is damaged, the file can be deleted early. Its entries are then
fetched again, or on a single node named as lost.
