# The link store

**Problem.** Two junk hubs glued 17,517 rings into one, and nothing could undo that, since the forest drops every link that joins nothing. [Taking links back](taking-links-back.md) needs every distinct link, by account,
with its first and last sighting. The goals were 500 ns of processor time for a link, 130 bytes of disk for a distinct one with all five copies, and 20 ms for a page of 1,000.

**Outcome.** Disk and reads meet their goals at the sizes measured, reads only at the median. Processor time misses by four to seven times. [A later entry](the-link-store-in-short-windows.md) has newer figures.

## Where the runs live

These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| An embedded store such as RocksDB | It has its own threads, files and memory. The simulation could not run it, and rolling back a pass and reading 1,440 windows would have to be built on top. |
| Runs only in ledgers, like the verdicts on keys | Three copies instead of five, and one merge instead of two. But a loop may not block, and retraction has to scan from inside one. |
| Runs in the state journal, dropped by the usual checkpoint | The journal keeps a day of windows, so it would hold every sighting of a day: about 36 bytes each, whatever share are repeats. |
| Every sighting kept until its window expires | Exact last times everywhere. But a busy pair has 1,440 entries, and the disk again follows sightings. |
| **Runs logged by each pass, merged by each copy, and attached by the owner** | Chosen. The input journal could already copy a ledger without parts of its records, which is what takes the runs out again. |

## What made it small

- **Addresses, not ids.** A neighbour is a partition and a slot, about 26 bits here, whatever the id's length. The price is one more message for each link, since the owner of `src` never learned the address of `dst`, and one more round for a read.
- **Times stand for windows.** An entry has no window. Each partition notes its latest time at each window, and a read leaves out what began later.
- **No direction.** It would have cost a bit, and times of 63 bits leave none.

One end takes 6 bytes in a pass's run, and 8 to 9 once merged.

## Hubs

Sending each end to its owner would give a hub's owner 3 million messages. Keeping a busy account's links where they were ingested was the first idea, and is wrong: a repeated link would be stored in every partition.
They stay with the neighbour's owner instead, so an end has at most two places. The loop's own notion of a busy account could not be used, since every account of a small pass counts as one.
The first version sent the first five sightings of a pair before it folded them, and one pair that filled a window cost 471 messages where 160 are allowed. Small passes now fold first.

## Backups and last times

A merge with a later window loses the earlier one's last times. Reads may say null for that, but a backup of the latest window would have restored a cluster with wrong or missing times. So a backup holds merges on all nodes.
Its test failed twice. The first guess was that a restarted node had forgotten the hold, so the voters now repeat it. That gap was real, but the test still failed: runs loaded from an image had forgotten their windows, and were merged regardless.

## A start of all nodes

The test that a start reads under a fifth of the ledgers failed in four rounds of four. Two guesses were real costs, and were mended, but did not cure it: a new owner thinned the same ledgers again, and an image from before the attachment made its restore read all of that.
The cause was the simulation's blocks of four entries. Their index made images several times as large, and a larger image may fall further behind. With 4, 16 and 64 entries a start read 213 to 398 kB, 193 to 312 kB and 92 to 145 kB.

## Measured

Five nodes on eight cores of a virtual machine with 32, where other clusters ran on the other cores. Each figure with the store is from the same moment as its figure without. Three runs of each.

| | With the store | Without | The store |
|---|---|---|---|
| `bench cpu`, first version (`1e9acd0e`), two clusters at once, ns a link | 9,133; 8,140; 7,047 | 5,759; 5,595; 5,051 | 3,374; 2,545; 1,996 |
| The same at `1d9819ee`, four clusters at once | 10,318; 10,412; 9,857 | 7,309; 7,681; 6,871 | 3,009; 2,731; 2,986 |
| `bench links`, 39 million distinct of 72 million: bytes of ledgers for a distinct link | 223 | 169 | 54 |
| Bytes of local copies | 86 to 87 | 54 | 32 to 33 |
| Resident memory, MiB | 6,502 to 6,545 | 6,404 to 6,461 | 41 to 141 |
| A page of 1,000, median | 13.6 to 16.9 ms | | |
| The slowest of 63 such pages | 26 to 30 ms | | |

At `1d9819ee` the store's 2,900 ns are merges 1,230, adding and sorting 660, images 280, collecting garbage 170, and the ledgers and messages most of the rest. Images doubled, probably since merges and attachments now ask for new ones.

On four nodes, the same 3 million links were sent in each of twelve windows. After 1, 4, 8 and 12 of them, all local copies took 51 bytes a link each time, and all ledgers 90, 130, 166 and 146. Both include the forest, and the ledgers some raw links.
A hub of 3 million was then listed whole in 14 s, and its first page took 12 ms. Sampled accounts were exact after all nodes were killed and all local copies deleted.

## What was tried for speed

One thread added 18 million ends to one store on a busy machine. Figures are ns for each end, with half of them new, and with a tenth new and kinds. A link has two ends, and each is merged in two copies.

| Version | Add and sort | Merge | Bytes for a distinct end |
|---|---|---|---|
| A bucket sort, and kinds as references (`1e9acd0e`) | 65; 107 | 188; 175 | 8.7; 11.0 |
| Kinds as numbers, the JDK's sort of one long for each entry, and folding without branches, all together | 63 to 76; 98 to 114 | 158 to 174; 132 to 146 | the same |
| That, merging all when the others are a quarter of the largest, instead of half | | 200; 169 | 8.4; 10.1 |
| When they are as large | | 152; 113 | 9.1; 12.5 |
| Small runs merged at 8 times, instead of 16 | | 196; 148 | the same |
| At 32 times, which makes a read of one key 2.5 to 3 times as slow | | 153; 118 | the same |

**The second version gains nothing that the cluster shows.** The store's own stages were 27 to 32% of the cost without it before, and 25 to 27% after, under another load. The JDK's vector sort may not be in use on that machine's processors, which was not checked.
The profile is flat: no method has a tenth of a merge. So the lever is the number of merges, about 3.5 for each end in each copy, and not their code.

A later round timed the whole loop on one thread, for windows 6 to 11 of a load. These figures are ns for a link, and one copy's merges.

| Version | Add and sort | Merge |
|---|---|---|
| Before | 201 | 233 |
| Ranks from each half of a key and value, so that few tie, and columns gathered one at a time before they are folded | 172 | 254 |
| Also times gathered only for distinct values, and fewer merges in a bulk load (`bb0ebfa4`) | not taken apart | 61 to 75, with spilling |

So again only the number of merges counted. After a merge of all runs that freed under a fifth, the others may now reach three times the largest. That holds for 64 windows, and only if nothing was ever removed. So traffic that turns to repeats costs at most that many windows of them.
On five nodes merging fell from about 590 ns to 260. **An old store gains nothing by this,** and so short a stretch flatters it: by arithmetic an end is merged 2.3 times in place of 4.

## What should come next

1. Merge only at the owner, and let the standby take the attachment. That halves the merges.
2. Merge the largest run with the rest in two ways, without sorting it. It is two thirds of what a full merge reads.
3. Let the sets have a small image of their own, so that a merge does not rewrite the tables'.
4. Keep the times at one end only. The other end then changes only when a link is new, but a read needs a second lookup for each link.
