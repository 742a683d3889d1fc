# A file for each ledger

## The problem

BookKeeper's storage writes every entry to a journal and to an entry log that all ledgers share, keeps an index in RocksDB, and writes
entries again whenever a log is compacted. Raw links expire and state does not, so every log needed compaction sooner or later. We had also
wrapped most of those parts in checks of our own: [of deletions](deleting-entry-logs.md), [of the index](../../bugs/storage/half-opened-store.md) and of the journal.

That design suits a bookie with thousands of busy ledgers. One of our nodes writes to about fifty, and a journal's ledger ends at 16 MiB.

## The design

Each ledger has one file, and deleting a ledger deletes that file. The index is made from the records' heads when a file is first read,
which the size of a ledger keeps cheap. BookKeeper's client, protocol and sealing stay.

Small entries still need a shared journal, or a large cluster, whose batches are cut into many small pieces, would sync for each piece.
A large entry syncs its own file instead.

Five nodes on four cores of a busy machine ran `windlass bench manual --nodes 5 --windows 16`, alternately, with three seeds. The bytes and
the processor time are the nodes' own counters in `/proc`, over ten windows after the fifth. The difference includes the rarer images and every
other change since `d7ed311`, so it is not the store's alone.

| | `d7ed311` | Now |
|---|---|---|
| Bytes written for a link | 340, 342, 340 | 162, 160, 163 |
| Links for each CPU second | 204,000, 229,000, 223,000 | 279,000, 263,000, 258,000 |
| Acknowledgement at full speed, median | 115, 113, 110 ms | 82, 89, 77 ms |
| The same, p99 | 418, 426, 437 ms | 588, 700, 480 ms |

The worse p99 is not explained. In the same bench's profile, the bookies' threads take 8% of the processor time, and HTTP with decoding under 3%.
Removing copies of a link before it is stored therefore has little left to gain.

## Syncs against bytes

The first version had a fixed limit of 32 KiB, and was only tried on a fast disk. A shared journal adapts by itself, since a slower disk
just gets more entries in each sync. Syncs of separate files do not. To see the effect, each node's syncs were made to take turns, at 25 ms each, under
200,000 links a second.

| An entry gets its own sync from | Publish lag, median | Acknowledgement p99 | Bytes for a link: slow disk; fast disk |
|---|---|---|---|
| never, with BookKeeper's storage (three runs) | 0.21 to 0.25 s | 210 to 333 ms | |
| 32 KiB | 7.6 s | 2,057 ms | 122; 135 |
| 32 KiB, and as much again for every second waiting sync | 0.36 s | 1,066 ms | 147; 135 |
| **32 KiB, and as much again for each waiting sync** (three runs) | 0.32 to 0.61 s | 347 to 541 ms | 158; 140 |
| 32 KiB, but only if no sync is waiting | 0.20 s | 409 ms | 209; not run |

At 10 ms a sync, all kept up. A limit that follows the measured time of a sync was not built: a disk that is short of bandwidth also has slow
syncs, and would be given twice the bytes. With the length of the queue as the signal, entries of 1 MiB are still written once.

On such a disk an acknowledgement still takes twice as long as with BookKeeper's storage, 150 ms against 75. The checkpoints remain, at about nine
syncs a second, and the probe of the disk and the images sync too. Rarer checkpoints would help, but would leave more entries whose damage looks like a tear.

## Torn or damaged

Sealing ends a ledger at the first entry that two of three bookies deny. A torn entry must be denied, or two of them would block the seal for ever.
A damaged entry must not be. The notes that checkpoints leave in a file tell the two apart. A second reading of the first version found two holes.

- **Damage in a head hid the whole record,** which was then denied, and a test even expected that. A note now names the highest entry in its range,
  and no entry up to that is denied if the range has a gap. Denying nothing below the highest entry would be simpler, but entries can arrive out of
  order, and a fence can fall between them.
- **A torn head could come back to life.** A file that ended one byte short of a head was continued right there. Once in 256 times the next record began
  with the missing byte, and the torn record's length then hid the confirmed records behind it. Forty seeds of random power cuts never met that.
  Overwriting the tail only makes it rarer, so such a file is continued after a hole as long as the longest record.

What a bookie cannot see is a file that has lost its end with the last note, or a large entry that is damaged after a crash and before any note.
It denies those, like an empty disk, and is outvoted like one. Refusing to deny anything after a start is no way out, since after a power cut all
three bookies have just started.

## Failed syncs

Linux may drop the pages of a failed sync and still show them to readers. So the first failure ends the store's run, the journal stays, and its replay
writes each entry again even if it seems to be there. A run's notes cover only that run's records.

A sync opens the file anew, so that it never races with the closing of a descriptor. Linux reports an earlier error of writeback to it as long as the
inode has stayed in memory, which the store's own descriptor ensures for the 512 ledgers that were used last. Beyond those, such an error could cost one copy
until the periodic check finds it.

Whole clusters of one and of three nodes were also killed under load, eight times each. A preloaded library had logged what each sync of the store covered,
and the rest was then cut off, zeroed or deleted. Before two of the kills, one node's syncs failed for 0.4 s. No acknowledged link was lost. That simulates
a power cut for the store alone, since the voters' files were left as they were.

## The upgrade

The import finds entries in the old journals and logs by their length, ledger id and checksum, so it needs neither RocksDB nor the old layout. It was
run on clusters of one, three and five nodes that 0.2.0 or `d7ed311` had written and that were killed with a window open. Each was killed four times
while it converted, and then served the same links and labels as before.
