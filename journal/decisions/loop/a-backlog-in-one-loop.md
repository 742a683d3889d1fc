# A backlog in one loop

## Problem

Each waiting window paid for its own supersteps. Where those took about as long as a window, [a cluster never caught up](../testing/one-benchmark-for-the-target.md). And 200 days of minute windows, with 1.4 million links, took 11 minutes.

## Options

| Option | Supersteps for N windows | Against it |
|---|---|---|
| Run them as one window | 6 | None could be read as itself, and histories would name the wrong window. |
| Stagger their loops by one superstep | N + 6 | A backfill still has a barrier for each window. |
| Each root tells every survivor that it will ever have | 7 | Sums for each window and root, at every owner. |
| **The solver plays all windows through** | 6 | One partition's heap bounds a batch. |

We built the last (`ca77ec4da`), on top of [the whole pass](a-window-in-six-supersteps.md). The others were weighed on paper.

## How windows stay apart

The engine offers a loop the input of the windows behind it, but the carried state stays the first window's. Later, it moves that state on one window at a time, and calls `finishLater`. So no job can write a later window's change into an earlier one by mistake of order.

- **Any prefix may be finished.** So a loop that is restored from a cut simply finishes none, and cuts and the stored formats did not change. The count rides on the last barrier, so all nodes agree.
- **Addresses are predicted.** An account may not have its slot before its window, but edges need its address. Slots are given in order, so its owner can tell. The solver predicts rows of hooks in the same way. Both are checked when they are stored.
- **Tags** reach the solver as changes at an account from a window on. It follows each from root to root.
- **Some windows end a batch:** one with a new tag's name, a retraction by time or an expiry. On the manual clock so does any retraction that is pending, since nothing else would give it its windows.

`BacklogTest` compares every kind of read with Kruskal's algorithm and with a twin that runs each window by itself. It found one bug before the change landed: a loop with nothing but a later window's tags ended too soon. It could not find [the worse one](../../bugs/loop/resumed-pass-leaves-input-out.md), in the engine, which lost links.

## Result

Eight windows of 250,000 links on 400 partitions take 6 supersteps, where each took 13 or 14. In the simulation, 40 windows that wait for a failover take at most 10.

**The backfill at first gained nothing.** We had taken supersteps for its cost, and the first run had not ended after 9 minutes. Three nodes shared four busy cores in these runs, one each.

| Cause | Change | Effect |
|---|---|---|
| A report still listed the last batch's last window. Its input was released, so it counted as large, and ended the next batch at one window. That repeated for hundreds of windows. | Released input counts by its size. | 400 simulated windows took 86 loops, and now under 33. Real nodes had spells of 15 windows a second, and now do over 2,000. |
| Merges gave way for a minute, while each window added a run. Each spill then went through all runs to move one. | Merges do not wait past 256 runs, and small runs are spilled together. | Spilling fell from 9% of the processor time to 4 to 6%. |
| A batch left room for a commit of empty windows before every window. | It counts the gaps. | Batches of 200 windows in place of about 100. |
| All partitions entered each window, and counted their rings. | Only those that it touches do. | Those parts had 56% of the loop's 250 µs for a window. Not timed by itself. |
| After a failure, batches began at one window. | They keep their size, unless a window may be at fault. | One loop in place of three for 20 windows, by arithmetic. |

`ingest` of the whole backfill then took 156 s at `ef123bb4b`, and 205 s in an earlier run that shared its cores. The counts matched those of `windlass components`, which took 8 s. The file was generated, and is not the one that had taken 11 minutes.

## On fifty machines

At `aa3928fe`, with 250,000 links and 1,000 removals a second, a backlog of 30 s shrank by only 7 s in 50. A batch of eight windows took 6 to 7.7 s beside a rebuild. One took 21.6 s, just as a new plan began.

A fifth of that load on one thread showed two causes. The rebuild doubled a batch's work. And a batch needed two loops, since the solver got far more edges than there were new links. Many links of a batch repeat those of its own first
windows, whose accounts have no parents to climb. Edges between two roots now meet at the hash of their pair, in a superstep that they would have waited through anyway (`fa85e5880`).

| Eight windows of 50,000 links | Loops | Supersteps | Processor time, ms |
|---|---|---|---|
| Before | 2 | 14 | 670 to 1,030 |
| After | 1 | 7 | 490 to 700 |
| Before, in a forest that was loaded in five passes | 2 | 17 | 690 to 1,020 |
| After | 1 or 2 | 8 or 16 | 480 to 960 |

This change was not timed on the machines by itself.

## Left

- A window that has had an early pass still runs alone, since a state record has one pass number.
- While the job has work of its own, a batch had at most eight windows. [A later change](a-late-cluster-gets-cheaper.md) lifted that, and found that large windows never shared a loop.
- A fifth of a backfill's processor time is the link store's tiny runs, which are one for each window and partition.
