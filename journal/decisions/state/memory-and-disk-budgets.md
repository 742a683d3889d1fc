# Memory and disk as budgets

In 0.2.0 five nodes of 400 MB died together at 48 million accounts, with no warning. Five machines with 640 million accounts
filled their disks, made 98 plans in three minutes, and went down to one node. Nothing counted what the cluster held, and
recovery moved load onto nodes that were as full as the one that had failed.

All runs here are of five processes on one busy 32-core machine, one run each, so they give sizes and no times.

## Dividing `--memory`

The heap must be sized before the JVM starts, and the size may be in a configuration file.

| Option | Verdict |
|---|---|
| Bash reads the arguments and the file | A second parser of sizes and of Java's properties, and a second copy of the formula. |
| The JVM replaces itself with `execv` | One copy, but a pre-touched heap would be touched twice. Not tried. |
| **A small JVM prints the flags** | One copy, shared with `cluster`. It skips the command parser, so that it starts quickly. |

The node then divides its memory again by the heap that it really has. A mistake in the first step can make it refuse to
start, but not exceed its bound.

A node with a heap of 96 MiB held 260 MiB when idle and 360 MiB under load. Native memory tracking showed 67 MiB of direct
buffers, 39 each of metaspace and collector, 29 of code and 11 of stacks. It does not see RocksDB. So the overhead is
taken as 200 MiB, an eighth of the heap and a 32nd of the total. The bookie's two buffers of 32 MiB shrink to 8 with the heap, a
node uses one core for each 128 MiB, and malloc is trimmed every two seconds. `MALLOC_ARENA_MAX` was no option, since the command in
`cluster.json` has no environment. Direct memory has no hard limit, because a failed allocation in the bookie is worse than a few
megabytes too many.

| `--memory` | Heap | Pages | Load | Most anonymous memory, MiB |
|---|---|---|---|---|
| 400m | 114 | 60 | 5.7 million accounts, before there was a budget | 373 |
| 400m | 114 | 60 | full, then one node killed and three exports at once | 344 |
| 900m | 200 | 447 | 18 million accounts, pages about two thirds used | 730 |
| 900m | 200 | 447 | 9 million text accounts, likewise | 736 |

Mapped libraries and spilled pages add 35 to 60 MiB to what `top` shows. They are page cache.

`components` and `run` split the machine between heap and pages in advance. A check of both together at each new page was
the first idea, but the heap can grow after the last page has been taken.

## What a node needs

The obvious rule is "what it would hold after one more loss". It is wrong once a node is down: a cluster at 80% would refuse
writes at every routine failure, and again while the returned node takes its partitions back. Instead a node must be able to hold a
fixed number of partitions, which follows from the nodes that the cluster should have: with five, its 8 and 2 more. A node that
already has 10 needs nothing further. That has no case for failures or handovers, and added nodes help at once. The
partitions that may come are taken to be the largest.

Standbys do not count. They unload when their node is given partitions, and load for an image only if that fits.

## Allowances

A flag that says "full" arrives up to a round late, and a round of input can be all of a small node's pages. So the coordinator
shares out the room that is left, as a limit on each process's count of admitted bytes, like TCP's window.

Input that has not run counts four times: a link of 24 bytes can make two accounts of 40. Learning the factor was rejected, since a stream of repeats would teach it zero just before a burst of new accounts.
The price is that room comes back when input has run. So a refusal starts a pass, and is called a shortage only if nothing is
pending, or no pass has ended for three seconds. The first design named the resource at every refusal, and would have called an empty
cluster of 400 MB nodes full. A plain three seconds was wrong too: batches of 6 MB took eight to run in small passes, and meanwhile
counted both as input and as state.

Known gaps:

- A node may exceed its share by one batch, or a batch of 16 MiB could never enter a small cluster. If all nodes do so at once,
  the excess comes out of the reserve.
- A job whose state grows by more than four times its input can outrun the forecast. The pool does not refuse, and
  [maps further pages from scratch files](../../../docs/memory.md).
- History is not forecast. It is spilled every second, and until then comes out of the last tenth and the reserve.

## The forecast kept a queue from draining

Three nodes of `400m` got 300,000 links a second among few accounts, in 2 s windows, and were all down for 20 s. Before the budget the
queue drained. With it a window took 3.5 s, and one run had 775,000 late links. In simulation, at a hundredth of the size, two thirds of
all records were late. There were four causes:

| Cause | Now |
|---|---|
| Input counted six times, history included, and later windows could take half of the room. That was 10 MB, and a window is 14. | Four times, and they leave only what the next window could not borrow. |
| The allowance gave room to whichever retry came first. | Earliest windows first, as for the heap. |
| A refusal for a shortage held no window, since a shortage may last for days. But one that was over in seconds also lost links. | It holds like any other, for 60 s at most. A full cluster whose clients keep retrying publishes once a minute. |
| Input for later windows could fill the forecast, and then the next window could never be completed. | The next window's forecast leaves that input out. |

The last was found only after the other three were mended. The first window's state took 17 of a node's 53 MiB, and for 7 s the need stood
at 67. That run went on only because the window still had input to run. Keeping a fixed share free does not help, since state can
grow by more than any share. Whether later input is harmless shows only when it runs, so something must be risked:

| Option | Against it |
|---|---|
| Wait, and close at the bound | Timely links are late in a cluster that is a third full. |
| Leave later input out, with no other limit | If it is all new accounts, a node exceeds its memory. |
| Learn the factor | As above. Not built. |
| Leave it out, as far as all input at its worst fits into the nodes that are up | Chosen. It risks the reserve for a lost node, and never a node. |

| While the queue drains, one run each at a load average of 75 to 110 | Seconds for a window of 2 s |
|---|---|
| Before | 3.5 |
| With the first three mended | 2.4 |
| With all four | 1.6 |
| The same heap with 540 MiB of pages, where the heap is the limit | 1.6 |

A wrong guess: the need of 67 MiB was first put down to allowances that were granted before the restored input was known. Printing the
backlog beside it showed that it was state. Restored input is charged to the allowance all the same.

## Plans that do not fit

A partition goes only where it fits into 96% of the pages, and writes stop at 90%. If there is no such place, no plan is made,
and the status says why. After a restart of all nodes nobody knows the sizes. The files on the disk would not do: a tail may be
larger than its partition's pages, which would block a restart that fits. So the coordinator stores the sizes when they have changed by a 32nd
of a node's memory. At first every new coordinator read them. That put a read before every failover, and shifted one seed of
`StarvationTest` to three plans where it allows two. Now it reads them only if no live node reports any.

Five nodes of 400m now refuse writes at 4.8 million accounts. That is a tenth of what killed 0.2.0, whose 400 MB were heap
alone. Here 340 of them are the JVM and its heap.

At full size the forecast had a fault that small clusters hid. It took all partitions that a node might yet get to be the largest. A returning
node has none, so it was charged with the nine largest, and partitions differ by a seventh according to whether their index has just grown. On 25
machines with 2.18 billion accounts, the need jumped from 88% to 98% whenever a node came back, and writes were refused for about 20 s until it had its
partitions. Those that make up a node's even share now count as average ones.

## Disk

Ledgers go to any three nodes with room, so the budget is the sum of all disks. A limit for each node would have let one full
disk in a thousand stop all writes. Nodes on one device share its free space. Spilled pages lie in sparse files, so the engine
counts them itself.

While a node is down, its copies are not counted as still to be made, or they would count twice once they are. Input can
therefore use up some of that reserve in the minute before the repair starts.

On five file systems of 400 MiB, writes stopped at 65% full, where a quarter is the bookie's own reserve. A node that was then killed
cost one plan, and its copies were being made again 70 s later. Filling four disks to the last byte from outside cost no plan, and lookups went on.
Reading the code showed two ways to a storm: a failed attempt was retried for ever, and the one node with an append in flight was
blamed for it. Both now wait until three disks have room.

## Why a shorter `--keep-links` freed nothing

BookKeeper writes all ledgers into the same files, and compacted a file only when less than half of it was live. Raw links share those
files with state, which never expires and is usually the larger part. Compacting at 95% always would copy all state once more for
nothing, so a store does that only from 75% of the budget on. A full cluster went from 946 to 524 MiB of ledgers after a restart with
`--keep-links 1`, and to 284 after the next window, since a journal's last ledger goes only when all of its windows have expired.

A second cause remains on disks that are quite full: a journal writes a checkpoint before it drops records, since that holds
the idempotency keys. The budget keeps room for it, but a cluster that something else has filled needs a little room first.
