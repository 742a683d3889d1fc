# State in pages

## Problem

A failure cost 9 to 11 s at 2 billion accounts on 25 machines, where a quiet window took 0.1 s. Nearly all of it was the restore: a
new owner read the partition's whole journal from the ledgers and inserted every row into tables on the heap, at about 300,000 accounts a second.
The journal also held every kept window, so the time grew through the day. And the heap had to be large enough for the state that a node might
inherit, which no option could bound.

## Options for what a node reopens

| Option | Verdict |
|---|---|
| Live pages in shared file mappings, so that the files are the state | Rejected on paper. The system writes pages back whenever it likes, so the file is no window's state after a power cut. Random updates dirty nearly every page in every window, and the write-back would compete with the bookie's syncs. |
| Checkpoints of whole pages in the ledgers, which any node could load | Rejected on paper. A window changes most pages, so each checkpoint is a full copy, three times over. We estimated three times the CPU for storage, and 275 bytes of disk or more for each account. |
| Pulling pages from the owner | Rejected on paper. It does nothing when the owner is dead, so it would be a second path beside the journal, for planned moves alone. |
| The journal stays as it is. Pages outside the heap, and an image of them in a local file, as a cache | Chosen. |

The choice keeps one source of truth, whose format did not have to change. An image can be wrong, torn or missing without harm, since it is
checked and names the journal record that it ends at. The price is that only a node with an image reopens quickly. That led to
[standbys](standbys-or-scattered-restore.md). A partition that loses owner and standby together is still replayed, in a time that grows with its kept windows.

Pages hold no addresses, and the hash index is in pages too. Rebuilding the index was most of what a load would otherwise cost.
Images have [since](smaller-and-rarer-images.md) been packed, and have lost their index and their tail. The figures below are from before that.

## What we measured, and guessed wrong

All on two-core virtual machines, with about 300 MB in a partition's image.

| | |
|---|---|
| Reading 310 MB from a local file | 0.1 s |
| Touching memory for the first time | 2.2 s for each GB |
| Loading an image into untouched memory | 0.9 to 1.8 s |
| Loading an image into pages that the node had touched before | 0.2 to 0.5 s |
| The same, when the index grew while the tail was replayed | up to 2.07 s |

- We expected the disk to limit a load. It was the first touch of memory, which on these machines is a fault in the host as well. A node
  therefore keeps touched pages in reserve.
- We expected the tail's replay to be cheap since it is short. But an index that is nearly full grows during it, and that tripled the time. A
  standby now makes room in the index before it writes an image, and the tail is at most an eighth of the image.
- The journal's checkpoint was rewritten for state that only grows, for no gain, and again by each promoted standby. It is now rewritten only
  once the journal holds twice as much as a checkpoint would.
- Images that standbys wrote just after a start of all nodes took the cores that the first window needed, and two nodes were dropped as slow. Such
  upkeep now waits while its node restores a partition, and before a close.

## Disk

A rehearsal on five machines used 242 bytes of disk for each account, with three copies of the journal and two images. That would not fit
2 billion accounts on 25 disks of 24 GB with room to spare.

| A new account in the journal | Bytes |
|---|---|
| as it was | 41 |
| columns packed as differences (`DeltaColumn`) | 31 |
| the bytes transposed, and deflated | 26 |

We took the packing. Deflating would be paid for in every window and every replay, to save 5 bytes.

Archives and the old values that earlier windows need are written once and seldom read, so they are spilled to files and are not part of an image's
load. That is what keeps the time to reopen independent of the kept windows. [Checking them](checking-spilled-pages.md) has its own entry.
