# What a small window costs

## Problem

A window of ten links took 0.1 s of processor time on three nodes. The profile was flat, and the machine was shared, so we went by counts: 1,100 wake-ups of threads and 340 writes for a window.

## What changed

| Change | Why |
|---|---|
| A node appends its partitions' records in one turn, and sends each standby node one message. Records of up to 64 KiB go with it. A node's standbys apply them in one trip to a compute thread. | Each partition had a fiber and a call of its own, and its standby a read of a ledger and two such trips. In a simulated run of 200 windows, reads of ledgers fell from 6.3 MB to 3 kB. |
| No early pass for a little input that is still coming. | With no grace, passes ran back to back through half of every window, each at the full fixed cost. The manual clock, on which the cost had been measured, never showed this. |
| A superstep with under 2,000 rows wakes other threads only once it has taken 3 ms. | They mostly found no work left. |
| A partition that a pass does not touch logs nothing. | The components job noted each pass's horizon in every partition. One link now has at most three of 56 partitions write. |
| A partition without messages or edges leaves its step at once. | Not measured by itself. It still has its entry, its first step and its finish. |

## Measured

Three nodes with 24 partitions on four cores of a busy machine, and ten links in a window. The compiler's time is left out.

On the wall clock, with each link in a request of its own, over the seconds 20 to 40 of a run. These figures include all that an idle cluster does, in cold code. Each row is one run.

| Build | Processor time for a window, ms | Wake-ups | Writes |
|---|---|---|---|
| `d2b52c689` | 862 | 5,637 | 1,489 |
| with the first three changes, `0c3157261` | 586 | 3,996 | 803 |
| with one thread for fibers, smaller reports and shared syncs, `a0f398d59` | 555 | 2,695 | 689 |
| with the fourth change, `929c8a265` | 634 | 2,967 | 668 |

The last two ran beside a build. So the fourth change shows no gain here, where ten links touch most partitions. The first cannot be run by itself, since its commit lacks a word in the schema.

On the manual clock, one window after another, over 500 that follow 1,500. The new build has all of the changes above.

| | Processor time, ms | Wake-ups | Writes | Close to published, ms |
|---|---|---|---|---|
| `104e37917` | 155, 100 | 1,081, 1,211 | 342, 351 | 54, 47 |
| `125c80fd0`, `b336a69bc` | 88, 67 | 457, 469 | 188, 191 | 37, 32 |

Five barriers of six frames, three directives, two reports and two synced writes need about 100 wake-ups, so we are at over four times the floor.

**A gain that cost too much.** With no early pass at all, a window of 50,000 links on six nodes took 120 to 210 ms from its close until it was published, in place of 10 to 50. The whole run took 30% less processor time, with other
changes. Now a window with 500 links for each node gets a pass that is timed to end just before it is due. That was not timed on real nodes.

**250 ms windows.** Five nodes on four busy cores, at 4,000 links a second, were up to 6 s behind while they were cold, and steady after 25 s. Over the last 240 windows the p99 from acknowledged to readable was 0.49 s.

**Three days of one-second windows.** One node with the defaults took two links for each, out of 8,000, on the manual clock. So many windows shared a record, which live ones do not.

| Days | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 |
|---|---|---|---|---|---|---|
| Live heap, MiB | 34 | 32 | 35 | 36 | 33 | 38 |
| Ledgers, MiB | 15 | 27 | 25 | 36 | 24 | 36 |
| Metadata's files, MiB | 7 | 15 | 13 | 20 | 17 | 15 |
| Local copies, MiB | 2.2 | 5.0 | 4.9 | 6.4 | 6.4 | 7.1 |

The local copies may still be creeping. On the wall clock, [a bug](../../bugs/closing/upkeep-in-step-with-the-closes.md) would have kept some nodes from levelling off at all.

**10,800 live windows.** Three nodes at about `9d0c4c4c` took 20 links for each window of 100 ms, out of 8,000, on the wall clock and with `--keep 100`. Disks are the peaks of all three nodes since the column before.

| Windows | 1,800 | 3,600 | 5,400 | 7,200 | 9,000 | 10,800 |
|---|---|---|---|---|---|---|
| One node's live heap, MB | 28.5 | 28.7 | 29.0 | 29.2 | 29.5 | 29.7 |
| Ledgers, MB | 12.6 | 17.1 | 16.9 | 18.2 | 19.8 | 19.0 |
| Metadata's files, MB | 51 | 73 | 71 | 75 | 66 | 70 |
| Local copies, MB | 3.5 | 3.8 | 3.8 | 3.9 | 4.0 | 4.1 |

The metadata is level. The disk still rose by about 300 bytes a window, where 0.4.0 kept 35 kB, and the heap by 140. Idempotency keys are kept for an hour and this run took 18 minutes, which may explain both. That was not shown.

## Weighed, and not built

- **One journal for a node.** Its partitions go to many nodes at a failure, and each would have to read all of it. Sharing the writes and the syncs gets most of the gain.
- **No write for the close.** The lease is renewed every 400 ms anyway, so this saves one write of four. A successor would have to learn from the nodes which windows are closed.

## A backfill is no faster

Ten thousand windows of five links took 4.4 and 5.1 ms each before, and 5.3 and 5.1 ms now, in turn on the same three nodes. They already shared their records and commits. Of the processor time, about 28% is the partitions' turns, 35% frames
and their wake-ups, and 12% spilling and merging the link store's tiny runs. One node with eight partitions takes 1.1 ms. A cluster that is behind has the same trouble: each window pays for its own supersteps, so where those take
longer than a window, it never catches up.

| Way out | Gain | Against it |
|---|---|---|
| Run the windows that will expire anyway as one | nearly all, for history | A ring's history names the window of each merge for good, and fewer windows than `--keep` could be read meanwhile. It does nothing for a live backlog. |
| Look up the next window's ids beside this window's last supersteps | two supersteps of 5 to 18 | `Lockstep` can do that only for loops that use no state. New accounts would have to get their slots before their window. |
| Let a repair take no supersteps while windows are waiting | the repair's share | Retractions wait longer. |
| Fetch once for a batch of windows | about one loop for up to 256 windows | The largest change, and the only one that bounds a backlog. |

The last would look up all ends of a batch's links and trace them to their roots in one loop, which drops the links that join nothing. The solver would add the rest in the order of time, which is also the order of their windows,
and send each owner its changes by window. An owner then applies window after window with no barrier. It needs a loop that finishes several windows, and a batch ends where the solver's share is full. It was [built later](../loop/a-backlog-in-one-loop.md).
