# Room that comes back

A full cluster is meant to refuse writes until links expire. Three testers (models) found that 0.7.0 often never recovered. Its expiry lacked the memory
that had been reserved for it, or it held no account and still refused every write. This is the design that answers them. [What is left](#what-is-left) lists the parts that are not built.

All runs had four cores of a machine with a load average of 60 to 150, one run each. They give sizes, and no times.

## Where the memory was

A build that printed each table's pages showed three different things.

| State of one partition | Pages |
|---|---|
| 401,657 slots, full, with its first expiry stuck | Ids 8.7 MiB. Dense heights 3.1, their overflow cells 2.0, sparse heights 1.1, extra nodes 0.8, staged accounts and masks 0.9. The reserve had allowed 3.1 for heights and 1.0 for extra nodes. No second forest. |
| 4,624 slots, all free, on a node with 16 partitions | 4.2 MiB. Of that, 1.7 were the last pages of 26 logs, most of which held no byte that anybody could read, and 1.3 were 33,890 extra nodes. |
| 330,000 slots, all free, on a small disk | The disk was 11% full, and the reserve for those slots was 132 of the budget's 135 MB. |

The reserve was one number that the job added up from guesses, and the engine handed it back as ordinary headroom. Whoever asked first got it, and that was always the heights.

## The rules

1. **The reserve is for the rebuild, and for nothing else.** A rebuild applies any removal, and its need is known: 13 bytes for each slot that the second forest lacks, and 6 of slack.
   `Headroom.reservedBytes` tells the job which part of its room that is. Heights and moved accounts get only `unreservedBytes`.
2. **The reserve is always granted,** even if input has overshot the limit. Pages can overflow, so the promise cannot fail. The job's other room is counted in real pages: a freed row is room for a new id, but not for a height.
3. **Heights are an index.** A flood's sparse rows may take half of what is spare, counting those that exist, so the other half stays for the accounts that the repair must move. A search in a small ring
   does not drive a giant's flood. With nothing spare, a repair that lacks memory gives way to the rebuild at once, and not after 30 s.
4. **What is free counts as free in every figure** by which writes are refused. So no figure can stay above its limit once the accounts are gone.
   A log without bytes keeps no page, and a slot without an account reserves only the disk that a rebuild writes for it.
5. **What makes room is let in.** A retraction needs no allowance of memory. A writer's overdue window may overdraw the memory, up to 150% of the pages, once the clock has reached the window that the job names in `Finish.FREES_MEMORY_FROM`.
6. **A refusal keeps room only for a batch that is likely to come back.**
7. **A partition's heap counts too.** Each loaded copy is reckoned at 240 KiB, and all may take half of the heap. Standbys give way first, then plans are refused, and the budget reads full if a loss would pass that.

## Options

| Option | Verdict |
|---|---|
| Raise the reserve again | 0.7.0 had done so. A slot can come to 80 or 90 bytes, with two forests' dense, sparse and overflow rows and extra nodes. Reserving that would cost a third of the accounts that 0.7.0 held, and plantings have no bound at all. |
| Keep heights in the reserve, and grant it always | By arithmetic a slot overshoots by 18 bytes, and a free slot gives back 21. Later rounds would hold next to nothing. Not built. |
| Credit each free slot with its rows in all tables | The status would look well while the real pages rose to 160% of the limit. Not built. |
| **Reserve only the rebuild, and starve the index** | Chosen. A nearly full cluster expires by rebuilds, which costs time and disk, but it holds more. |
| Reserve a rebuild without `--expire` too | That takes a third of the accounts from every cluster, also those that never remove a link. See H5 below. |
| `Table.clear()`, with the old table kept for old windows | With a long `--keep`, each rebuild would leave a whole table in memory. Today its old values go to the disk. |
| Let a held window in on disk room alone, without a bound | It ends every circle, but a sender that is simply too fast would then push the state into scratch files for good. |
| Overdraw only to the 96% at which a lost node's partitions still fit, whenever the job has asked for a pass | Built first. In simulation the expiry's own tables took 9% of the pages, which used the overdraft up just when it was needed. And an expiry asks for a pass in every period, also when no link is old enough. |

## Numbers

A script filled nodes of `384m` until they refused, let everything expire, and began again. It compared the totals of accounts and rings in each round.

| Load | Thousands of accounts in each round | Budget when empty |
|---|---|---|
| One node, one ring, integers | 1,016, 1,200, 1,136, 1,136, 1,136 | 31% to 39% |
| One node, pairs, ids of 15 bytes | 576, 568, 560, 560, 560 | 25% to 33% |
| Five nodes, pairs, integers, a kill in each round | 2,112, 2,424, 1,920, 1,880, 2,408, 2,400, 2,344, 2,368, 2,336, 2,288 | 49% to 59% |

0.7.0 held about 790,000 integer ids on that one node, since its reserve was larger. The five nodes' rounds vary by a fifth. The likely cause is that pairs can expire without a rebuild, after which each new account in an old row needs an extra node. That was not checked.

## Wrong guesses

- The emptied node of 16 partitions was put down to heights and the second forest. Those were a tenth of it.
- The first overdraft was for the first open window only. But the window before a refused batch's own waits for it too, so the batch got its verdict only after 159 s.
- The disk's reserve counts five copies even on one node, which has two. Mending that would only have moved the trap to a larger graph, so it was left.
- A limit on the flood alone does not keep heights off the reserve. Searches store their paths without asking: 500 removed links of a ring of 30,000 wrote 2,342 sparse rows with nothing spare. So a pass that writes over 512 then counts as lacking memory.

## What is left

In the order in which to build it.

1. **Tables that give pages back.** No table shrinks yet, so heights are kept from growing, but cannot be dropped. Proposed: a numbered table frees its trailing pages of zeros when it spills, reads beyond them give zero, and a write takes them again. That needs no new format, since
   old values already go to the disk. After a switch, the job zeroes the idle forest's heights, extra nodes and, if it is the second, its rows, from the end and in slices. It must then count its needs by a stored mark, and no longer by the tables' sizes.
   Sparse heights, plantings, staged accounts and masks are keyed: declare them `withRemoval`, and remove their rows in the same slices.
2. **H5: a retraction in a nearly full cluster without `--expire`** can still stay pending. Once a repair has lacked memory for 30 s, the job should publish the smaller of its own need and the rebuild's as a reserve, which rule 2 grants.
   That has to wait for step 1. Without it, a node that is 90% full would end at 120%, and refuse writes for good.
3. **A backlog behind a held window** that is larger than the overdraft still waits until memory is added, and so does one in a cluster that is short of disk. Its windows cannot be computed without their links. After step 1 the bound of 150% can go, since the pages would come back.
4. **The disk's reserve** is still ordinary headroom, and a cluster that is short of disk still refuses retractions. Rules 1 and 5 apply to it in the same way. What a flood writes there does come back, after `--keep`.
5. **Free rows for ids of another length** count as free, but such ids need new pages, which may overflow into scratch files. Keys' texts need to move, or to be cut to size classes.
6. **Growth with time.** The table of sizes is mended. The digests of retracted pairs, plantings, flood depths and the block index of each archive that is never cleared still grow. The run of a million tiny windows has not been made.
