# Standbys or scattered restore

## Problem

When a node is lost, other nodes need its partitions' state. They can fetch it then, each taking one partition, or they can have it already.
The first costs nothing in quiet times. The second costs memory or disk, and the work of following every journal a second time.

## Options

One mechanism covers all three, and `windlass node --standbys` chooses.

- `none`: the partitions are scattered over the survivors, which replay their journals from the ledgers.
- `on_disk`: scattered in the same way, but each goes to a node that has kept an [image](state-in-pages.md) and a tail of it. Tails have [since gone](smaller-and-rarer-images.md).
- `in_memory`: that node has the pages loaded, and applies the journal as it is written.

We ran each once at `353112c`, on 25 machines with 2 billion accounts, 400,000 links and 300 lookups a second of the skewed payments traffic, and
`--keep-links 3`. Faults came 1 s before a close. The machines had two cores and 8 GiB, but for `in_memory`, which got 12 GiB and was pinned to two
cores. Every answer that was checked was exact.

| | `none` | `on_disk` | `in_memory` |
|---|---|---|---|
| Lag of a quiet window, s | 0.10, 0.11 | 0.08, 0.08 | 0.13, 0.11 |
| A worker killed | 12.1, 17.8 | 1.19, 0.90, 1.53 | 1.06, 0.95, 0.99 |
| A worker paused | 12.1 | 2.35 | 1.85 |
| The coordinator killed | 10.6 | 1.84 | 1.46 |
| All killed and started | 41.8 | 45.4 | 27.9 |
| Longest lookup when a worker is killed, s | 12 to 18 | 1.4 to 2.35 | 0.41 to 0.50 |
| Longest lookup in the window of its return, s | 0.68 | 0.5 | 0.71 |
| Cores busy in a quiet window, over all nodes | 2.85 | 2.97 | 3.30 |
| A node's memory, without page cache, MB | 4,437 | 4,808 | 6,591 |
| A node's local copies, MB | 3,362 | 6,950 | 7,019 |
| Loading the 2 billion accounts, s | 418 | 482 | 365 |

The lag of a third kill with `none` was not read in time. Machines differ in speed, so the last row says little.

## What we guessed wrong

- We expected a standby in memory to publish much sooner than one on disk. It gains a few tenths of a second. Noticing the failure, fencing the
  journal and redoing the last pass take about a second either way. What it does gain is the lookups, which it answers for the last published window at once.
- We expected images to make a start of all nodes quick. With images on every node it took 45 s, no better than replaying. The cores were the limit:
  25 new JVMs compiled, touched their memory for the first time and checked their bookies' logs, and standbys wrote new images meanwhile. The
  last is [fixed](state-in-pages.md#what-we-measured-and-guessed-wrong).

## Choice

The default is the mix. A standby is in memory while the node has pages to spare, and falls back to the disk as the node fills, so standbys never
cause a refusal. Following a journal on disk costs 4% more CPU than no standby, and in memory 16%. A cluster that is short of disk or CPU
and can bear 12 s may choose `none`.

Standbys read the journal from the ledgers instead of being fed by the owner. So the owner never waits for one, a standby sees only what is durable, and
a handover is the same code as a failover.
