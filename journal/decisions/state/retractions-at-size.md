# Retractions that queue up, and an expiry at size

**Problem.** [Taking links back](taking-links-back.md) was exact, but each window with a `seen` cost a scan of all links, local copies did not level off under steady expiry, and nobody had timed a day's expiry on a node of the brief's size.

**Outcome.** A day's expiry of 20 million accounts takes 62 s on two cores, against a goal of 30 minutes. Small removals beside it took at most 4.6 s. Local copies level off.

## One scan for all that wait

What a `seen` matches depends on all earlier retractions, so its rules cannot simply be joined by "or". But merges keep a link's sightings apart at every standing fence. So the scan reads a link's whole *past*, as spans and tombstones, and plays the rules over it in order.

- A first design wrote only a link's last tombstone, since all take effect together. A backup spoils that: it may hold later tombstones, and its restored cluster may group the fences otherwise. So every tombstone is written, and the store ends as it would after separate scans.
- A hub's link has its sightings in two partitions. One rule could ask the other partition only if its own part matched. With several, it asks if any rule covers any one span, and sends the whole past.
- A retraction that has names as well as `seen` ends a group, since later rules need its tombstones.
- A group is fixed when it begins. Otherwise steady retractions would keep it from ending.

Retractions by name share their supersteps in the same way. In `QueuedRetractionsTest`, 90 retractions of 30 windows are applied within three windows.

## An expiry that removes no joining link

A repair dismisses such links, up to 32,000 in a partition. Beyond that it rebuilds. Testing them slice by slice while they are marked was weighed, and not built. A repair in between may choose a link that was already dismissed, so every repair would have to report its choices.
And with 1.5 links for an account, two of three links have joined, the oldest most of all. So an expiry of that size nearly always needs the rebuild.

## The disk under steady expiry

The store had levelled off, but each log of old values kept a file until 64 MiB of it had expired. Small files for all would be too many, since each stays open. So a file now ends at half of what its log keeps, from 1 to 64 MiB.
Files never reach across the old boundaries, so earlier copies open unchanged. The run is that of the earlier entry, with its last labels exact.

| After windows | 60 | 120 | 240 | 360 | 480 | 600 |
|---|---|---|---|---|---|---|
| Ledgers, MiB | 125 | 113 | 103 | 141 | 132 | 138 |
| Local copies, MiB. Before, they had reached 981 after 220. | 115 | 102 | 105 | 111 | 115 | 121 |

## Merges behind late windows

Upkeep gave way to a late window for a minute. With windows of a second, that left 60 unmerged runs for the very reads that made them late. Merges now give way for one window's length, and other upkeep for that or 10 s. This was not measured by itself.

## Measured

A random graph had 1.5 links for each account, spread over 30 days, and a hub of a twentieth of the accounts. Windows were a second long. Each node got 5,000 links a second, nine in ten of them repeats, and 100 leaves a second were cut off.
One `seen` matched nothing, and the next removed the first day, by a rebuild. The counts and 3,000 accounts' labels and sizes were then exact. Each row is one run, on a machine whose other cores were overloaded.

| Cluster | Accounts | Scan | A day's expiry | Removals meanwhile, median and worst | Age of the latest window, at worst |
|---|---|---|---|---|---|
| One node on two cores, at `03a28e09` | 20 million | 9 s | 62 s | 2.6 and 3.6 s | 1.5 s |
| Three nodes and the client on four cores, the same | 9 million | 5 s | 25 s | 2.7 and 4.6 s | 1.7 s |
| Those beside a build, before windows took six supersteps | 9 million | 11 s | 56 s | 5.2 and 9.7 s | 4.2 s |

With standbys and three ledger copies, the expiry took 7.7 s of processor time for a million accounts, the live load included. So a node with two cores needs about a minute at the brief's 10 million, and five at 50 million.
That is arithmetic. It leaves out the slower supersteps of 200 machines, and all files were in the system's cache. The rebuild added 150 bytes of disk for each account, until its windows expire.
