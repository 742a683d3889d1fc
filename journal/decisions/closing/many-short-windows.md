# Many short windows

## Problem

Anything that is kept for each window, and not dropped with it, shows only after thousands of them. The simulation checks this with a retention of 100. We wanted
to see it on real processes at the default, which is 1,440 for one-minute windows.

## Measured

Three local nodes of 1 GB on four cores of a busy machine, in one run. A client on the manual clock sent 4,500 windows one at a time, each of 1,000 links that brought 1,300 new
accounts. Every window's counts of accounts and components matched a union-find's. Each row covers the 500 windows before it. Heap, files and disk are one node's.

| Windows | Accounts, millions | Lag: median, worst, ms | Live heap, MB | Files | Memory budget for an account, bytes | Ledgers and copies for an account, bytes |
|---|---|---|---|---|---|---|
| 1,500 | 1.95 | 30, 197 | 31 | 174 | 28 | 104 |
| 2,000 | 2.60 | 22, 87 | 31 | 224 | | 100 |
| 3,000 | 3.90 | 21, 78 | 34 | 246 | 24 | 103 |
| 4,000 | 5.20 | 25, 75 | 35 | 253 | | 97 |
| 4,500 | 5.85 | 23, 61 | 33 | 256 | 23 | 98 |

The nodes were frozen and their directories copied at three points. From a start on each copy until a new window was published took 7.5 and 7.8 s after 1,500 windows,
8.0 and 9.1 s after 3,000, and 9.8 and 9.2 s after 4,500. So three times the accounts cost about 2 s more.

## What grows

Nothing that follows the windows alone, with one exception. The verdicts of idempotency keys are kept for an hour of real time, and this run took three minutes, so they grew by
200 bytes of a node's heap for each of its batches. The metadata's log rises and falls between 15 and 22 MB. Nothing was changed.
