# Thirty minutes of churn

**Problem.** A cluster whose links and ids go as fast as they come has to level off. [Forgetting](forgetting-accounts.md), [freeing rows](expiry-and-freeing-rows.md) and [cheap expiry](finding-what-expires.md) each had their tests, but had not run together for long.
The aims, over the same graph without churn, were three times the disk and 1.5 times the memory.

**Outcome.** The first long run did not level off, and showed why. After that fix, memory, disk and lag stayed level through seven turnovers and 18 faults, and all labels of 71 windows were exact. **Both ratios are missed:** disk settles at five to six times, and memory at about 3.5.

![Accounts, memory, disk, lag and the wait of expiries, over thirty minutes](thirty-minutes-of-churn.svg)

## The run

`scripts/churn` with its defaults: four nodes of `900m` with two partitions each, windows of 2 s on the wall clock, and one named writer. Each second brings 4,000 links and 2,000 new ids of 17 bytes. Links expire after 240 s, every 20 s, and `--keep` is 60 s.
About every 100 s a node is killed for 10 s, paused for 5 s, or killed and robbed of its local copies. Those are the grey lines. Every 40 s all labels of the latest window, and of one 40 s old, are compared with SciPy's.

The build was `16bc00c4` with the fix below. The nodes shared eight cores with other work. From minute 15 on that was heavy, with a load of about 100 on the machine's 32 cores.

| Minutes | Accounts | Memory budget, MB | Disk, MB: mean; most | Worst lag in each 5 s: median; most | Longest wait of an expiry |
|---|---|---|---|---|---|
| 4, before any link expires | 580,000 | 19.4 | 219; 224 | under 0.1 s | |
| 8 to 12 | 620,000 | 46.2 | 1,076; 1,332 | under 0.1 s; 3.8 s | 3.5 s |
| 12 to 16 | 624,000 | 46.6 | 1,133; 1,329 | under 0.1 s; 2.0 s | 16 s |
| 16 to 20 | 675,000 | 48.9 | 1,193; 1,368 | 2.1 s; 5.8 s | 45 s |
| 20 to 24 | 663,000 | 51.0 | 1,265; 1,392 | 1.3 s; 5.7 s | 63 s |
| 24 to 28 | 645,000 | 52.4 | 1,318; 1,559 | 1.3 s; 3.7 s | 30 s |
| 28 to 30 | 637,000 | 50.6 | 1,275; 1,430 | 0.9 s; 4.3 s | 23 s |

The memory budget is that of a node with three of the eight partitions. In the first row, about 5 MB of it are the reserve for expiry. There were 13 rebuilds.
Memory and disk rose by an eighth and a fifth while the machine was busy. Expiries were late then, so more accounts existed, and tables keep their largest size. We take that for the cause, but one run cannot rule out a slow growth beside it.

## The run that did not level off

At `571cbd94` the same load took 46 MB and 750 MB after 8 minutes, and 67 MB and 1,270 MB after 14, both still rising. Our first guess was that checkpoints and ledgers needed a few more turnovers to settle. But the log had no rebuild at all.

A rebuild that tidies began only at the end of a repair, and only if no large removal was being prepared. Here every expiry was such a removal, so that moment never came, and what moved accounts leave behind was never freed. The tests of churn were small enough for single repairs.
The end of a move now starts that rebuild too.

## Where the rest goes

At minute 10 the ledgers held 660 MB, and the local copies about 500. Of those, 110 were images, 70 the link store, 45 hooks, 35 the links that rebuilds file for small rings, and nearly all the rest old values of the two forests and their heights.

- A journal gets a new checkpoint only when that halves it, so it holds up to twice its state, and the state has grown with the memory.
- A rebuild comes about every 100 s. It writes every account's row twice, and a flood follows. Those old values stay for `--keep` in all five copies.
- With only 80,000 accounts in a partition, the pages that each table and archive holds anyway count for a good part of the memory. A larger cluster should have a better ratio, which we have not measured.

The next thing to try is to keep no old values for the forest that is being built, since no published window reads it.
