# Keeping the links that joined, pass by pass

## Problem

In one window x links to a ring's device, then y to its card, then x to its IP address. The history often showed x as the newest member,
joined by the IP address. A root was hooked by whichever edge reached it first, and [corrections](earliest-links.md) only replaced a link by an earlier one of
the same pair. What an analyst means is the minimum spanning forest by time of a window's links, over the previous window's components.

Three things make that hard. Labels are published 0.1 s after the close because early passes have done the work, and the last pass brings
stragglers from anywhere in the window. A window can be larger than the cluster's heap. And the loop and its journal were already too expensive.

Unless a figure says otherwise, it is from `LocalRunner` on one thread, with 40 partitions and windows of 2.4 million generated links. The machine had 32 cores and a load
average of 10 to 55, so times compare only with those beside them, which ran at the same moment.

## Options

We counted what each would have to handle. A *candidate* is a link between two components of the previous window, or with a new account.

| Window | Candidates | Of which join | In the largest merged group | There, after peeling leaves | In the largest piece, without the largest part |
|---|---|---|---|---|---|
| payments, the sixth | 1,740,000 | 913,000 | 769,000 | 628,000 | 1,941 |
| payments, the first | 2,400,000 | 926,000 | 1,394,000 | 1,335,000 | 1,377,000 |
| most links merge, the sixth | 2,400,000 | 1,972,000 | 2,186,000 | 1,174,000 | 990,000 |
| a chain | 2,400,000 | 2,400,000 | 2,400,000 | 0 | 2,400,000 |

| Option | Verdict |
|---|---|
| Solve each merged group at one partition, with Kruskal's algorithm | One partition would get 44% of an ordinary window's candidates. Not built. |
| Peel leaves first | Repeats make nearly every account more than a leaf: 81% of the candidates remain. Not built. |
| Cut each group at its largest part, and solve the pieces | Excellent on settled payments, where no piece has 2,000 links. It fails on any first window and whenever new accounts form a giant, so it needs a general method beside it. Not built. |
| A second loop after the close | The candidates must last until then: 1.9 for each link that joins, at about 19 bytes each in three copies, or else the input is read and looked up again, which is 40% of the loop. Then the joining links are written once more. It also needs state that changes after its window is published, reads and backups that wait for it, and an external sort for large windows. Not built. |
| Compute it when asked, from stored candidates | Stores every candidate for ever, and a search in a first window's giant has no bound. Not built. |
| Keep the forest exact after every pass | Built. |

We had assumed that the last option needs a distributed dynamic tree, and meant to build the second loop. It turned out to be the old hooking loop with one change.

## How it works

Accounts have a fixed order, and each has at most one hook, which leads to a higher account. An edge goes to its lower end. Of the edge and that account's hook,
the earlier stays. The later one goes on between the two accounts that they lead to. Such a step does not change which accounts are joined by any given time, so steps can be taken in any order
and in any pass. When no edge is left, the hooks are a forest with the same components at every time as the links. So their links are the minimum spanning forest.

The hooks are not the links' own tree: a hook from u to v may hold a link between two other accounts. But those are joined to u and to v by earlier links,
which is all that the search for a path needed before. Only its order changed, from supersteps to time.

Parents stay as they were. A displaced hook never separates anything, so labels do not notice it.

It also removed the remedy for hubs. An earlier journal says that edges cannot be rewritten locally, because a dropped edge may be the one that another relied on.
Once edges move only along earlier links, they can. So each partition runs the same algorithm on its own edges first, which leaves at most one for each account. The questions
to crowded accounts and the held edges are gone.

Handles had 8 bits of hash, and then the address. That was enough when the best edge was the highest. Now a hub's edges form a chain of ever higher accounts, and among equal hashes, slots rise
in the order of arrival. So the order is now a one-to-one hash of the whole address.

## Reading stored hooks

Hooks are in an archive, in packed blocks. The first version unpacked a block for each hook that a straggler met. We had guessed 3 µs for a block, and it was about 13.

| The last pass, of 24,000 stragglers | CPU for all partitions, ms |
|---|---|
| before | 41 to 45 |
| reading packed blocks | 285 to 301 |
| with the running window's rows also kept unpacked, in pages | 65 |

That cache is not logged, standbys have none, and it has a 16th of a node's pages at most. A new owner reads blocks until the window ends.

Most links need no hook at all. One that is later than every link of the earlier passes cannot displace anything, and goes straight to the parent.

Tracing an account's parent as well as its hook, so that the solver hears of higher levels sooner, saved one superstep in one of four workloads and cost up to 70% more CPU. It went.

## Ties

The rule must not depend on addresses, since slots follow the order of arrival. Edges do not carry ids, so they carry a hash of the link, and each hook stores it. That is now the largest field of a hook.

| Option | Verdict |
|---|---|
| Fetch the ids when two times are equal | Stores nothing. A file with only dates ties everywhere, and would pay two supersteps for every step. Not built. |
| 32 bits | About one tie in 4 billion would depend on arrival, which a large backfill reaches. |
| 48 bits | Built. |

To pay for it, a hook stores its target and its two accounts as differences from the parent, the account itself and the target. They are usually zero.

## Histories

With the right links, a history still depended on arrival in two ways. The property test compares whole replies, so both had to go.

**The main line** was the root's, and which account becomes the root depends on the passes. Making the largest part the root needs a rank that is exact and has no ties, which is one more field in
every answer and every edge. Instead each group now reports its largest part, and a root records it if it is not its own. We had feared 3% of the accounts, and it is 0.2% on payments. That also replaced a
window table which had a row for every old root that grew.

**A limit** kept arbitrary parts of the oldest window. A bound on time in every group would allow a best-first search, for 3 or 4 more bytes an account. Instead up to 8,192 parts are listed, and past
that every partition scans its hooks of the window from the end, until a pass is too old to matter. A ring with that many parts has a large share of them.

| History of a giant of 4 million, ms on one thread for all partitions | Before | After |
|---|---|---|
| 100 merges, times in order | 10 | 102 |
| 100 merges, times shuffled | 30 | 305 |
| 100 merges of a ring of 16 | 2.6 | 2.5 |
| a path across the giant | 3.0 | 1.4 |

## Results

Payments in five passes and one of 24,000 stragglers. Times are up to a second out of order.

| | Before | After |
|---|---|---|
| CPU for each link, ns, in three runs | 1,284; 1,591; 1,137 | 1,302; 1,520; 1,024 |
| Messages for each link | 6.2 | 5.0 |
| Journal bytes for each new account, times in order | 51.7, of which hooks 12.9, their times 8.3 and corrections 0.8 | 44.9, of which hooks 15.1 |
| The same with shuffled times | 54.8 | 56.2 |
| Hooks stored for each one that is kept: in order; shuffled | 1 | 1.007; 1.40 |
| The last pass: supersteps; CPU in ms | 10; 30 to 44 | 12; 40 to 62 |
| Its supersteps when most links merge; on a chain | 11; 15 | 14; 25 |
| Its supersteps at 24 million links, 200 partitions and 38,000 stragglers | 11 | 12 |

On three nodes sharing four cores, at 200,000 links a second with stragglers, three runs of 14 windows had median lags of 38, 30 and 33 ms before, and 34, 26 and 34 ms after. From the second window on, the worst was 82 ms
before and 88 ms after.

## What got worse

[A later change](cheaper-links-and-accounts.md) removed the cache of hooks, and measured these again.

**The first window after a start.** In those runs it was published after 0.04 to 0.38 s before, and 0.05 to 2.3 s after. Each JVM compiles for about a second longer, and three cold JVMs on four cores only just
finished their passes within the grace. One method with nested loops was compiled nine times, for 1.5 s. Splitting it halved the extra compilation, and did not remove the lag.

**A huge window whose times are in no order.** Three nodes with heaps of 148 MB took 20 million links over 5 million accounts, all with one time, in one window. That took 58 s before and 242 s after, and twice the disk.
Every link climbs stored hooks there, and they do not fit the cache. A third of the Java time is unpacking whole blocks for two or three rows each. Unpacking only those rows is the next thing to try.
