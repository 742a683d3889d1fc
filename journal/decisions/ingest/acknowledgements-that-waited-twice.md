# Acknowledgements that waited twice

## Problem

At 300,000 links a second on five nodes, the acknowledgements' p99 was 6 to 13 ms above that of 0.6.0. [We had supposed](fewer-passes-and-merges.md#each-change-by-itself) that the one large early pass held the cores for too long.
**That was wrong.** The causes were the receipts, and two queues that only became long once clients sent each batch to its owner.

## Method

Two runs on a busy machine differ by more than the effect. So a trial build switched each suspect on and off in one running cluster, by the wall clock, every one to five seconds. The client and the ledgers noted each step's time.
Five nodes and the client had four cores of a 32-core virtual machine whose other cores were busy, so all times are long. Each table is one run of `bench whole`, and every answer was exact. Trust the p90 more than the p99, which a few collections decide.

## The suspects

| Acknowledgements at 350 requests of 200 links a second, ms | Median | p90 | p99 | µs for a link, without compiling |
|---|--:|--:|--:|--:|
| As it was | 22.4 | 61.5 | 99 | 30.5 |
| No [receipts](../storage/receipts-on-a-fourth-node.md) | 17.1 | 46.6 | 80 | 29.9 |
| A batch does not wait for the last call to its owner | 18.1 | 48.9 | 97 | 30.7 |
| That, and the bookie's receiving thread never syncs | 20.4 | 53.7 | 97 | 31.6 |

| At 250 such requests, on still busier cores | Median | p90 | p99 | µs |
|---|--:|--:|--:|--:|
| As it was | 47.9 | 108 | 267 | 39.7 |
| No receipts | 35.7 | 89 | 229 | 38.0 |
| A batch does not wait for the last call | 44.5 | 105 | 325 | 39.4 |
| Nor for its partition's last record | 43.2 | 91 | 164 | 39.8 |

| At 60 requests of 2,500 links, which those queues never held | Median | p90 | p99 |
|---|--:|--:|--:|
| As it was | 10.3 | 37.4 | 82 |
| No receipts | 9.1 | 28.8 | 72 |
| The receiving thread never syncs | 10.9 | 37.0 | 70 |
| The batch is encoded in the fiber's turn | 11.2 | 36.5 | 69 |

- **A receipt is a fourth sync after the other three,** with four more changes of thread. By itself it took 2.6 ms in the median and 10 ms at the p90. It stays, since it closes a way to lose links.
- **Small batches waited for the call before them,** for up to 25 ms, so that they could share the next. A node's batches used to go to five owners, and so through five such queues. Sending them to the owner put them all into one.
  A partition's records queued in the same way. A slow moment so cost a batch two or three appends, and receipts had made each longer. The waiting saved no processor time that we could measure.
- **A large batch went to another thread to be encoded.** That work takes 0.1 ms. The trip took 1.8 ms at the p90, and 8.7 at the p99.

## What changed

Only batches of up to 2 KiB, or about 80 links, still wait for the call or the record before them. Larger ones share a record once three are under way, which is when the journal is behind. Batches of up to 256 KiB are encoded in the turn.
No stored format and no step of a recovery changes.

## What lost

| Tried | Result |
|---|---|
| Many small early passes, as in 0.6.0 | On three nodes the p99 was 33.6 ms against 31.5, and a link cost an eighth more. On five it was 120 against 91. So the large pass is not the cause. |
| An early pass on half of a node's cores | 34.6 ms against 31.5, and windows were published 13 ms later. |
| The loop's and the compilers' threads at niceness 10 | The p99 fell from 51 to 39 ms, but the median window was published after 105 ms in place of 81. Any other program on the machine would also get nine times the loop's share. |
| Time slices of 0.3 ms for all other threads | A p90 of 30 ms against 23. |
| `SCHED_BATCH` for the loop's and the compilers' threads | No change |
| `fdatasync` in place of `fsync` | No change in a sync's time, since the file's size changes with each. |

Two receipts cannot be under way to one notary at once: they have the same id, so the first answer could confirm the wrong one.

## What is left of the tail

Acknowledgements are two to three times as slow during a pass as between passes, because five nodes then want more cores than there are. Each node also stops for about 10 ms every 3 s to collect garbage, and a batch needs four nodes.
So more than one batch in a hundred meets a collection, in both releases.

On a quiet machine, beside 0.6.0, the p99 is now 33, 37 and 31 ms against 32, 36 and 27 in batches of 500. In batches of 10,000 it is 34, 37 and 29 against 30, 32 and 28. That is about what [receipts cost by themselves](../storage/receipts-on-a-fourth-node.md#sixteen-nodes-on-a-quiet-machine).
