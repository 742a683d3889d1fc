# What the checker measured before 0.5.0

These runs had plain senders, whose waits for retries make up most of the long lags. They are the baseline for named writers.

In these runs the checker and its five nodes shared four cores of a busy machine. They show that answers are right. Their lags are
mostly those of starved processes and of faults that come back to back, so see [performance](../../../docs/performance.md) for the cost of one failure.
Each was run once, and none had a violation or rejected a timely link. The second column gives the cluster's `--memory`, then
`--standbys` or `--partitions` where they are not the default.

These runs are of commit `fcfde08`. A second cluster ran on the same cores during `outage` and during part of `resize`.

| `windlass check local ...` | Cluster | Faults | Links | Reads | Lag: median, worst | Worst verdict |
|---|---|---|---|---|---|---|
| `lost-node --duration 50s --rate 10000 --seed 113` | `700m` | 1 | 566,230 | 3,622 | 0.09 s, 2.4 s | 1.2 s |
| `kill-every-window --duration 80s --rate 10000 --window 20s --seed 115` | `700m` | 4 | 1,034,160 | 6,803 | 2.5 s, 3.5 s | 1.4 s |
| `kill-every-window --duration 75s` | `1g` | 15 | 1,926,167 | 4,319 | 6.1 s, 19 s | 1.6 s |
| `pause-every-window --duration 60s --rate 10000 --window 10s --seed 112` | `700m` | 6 | 708,345 | 4,358 | 6.6 s, 9.2 s | 5.5 s |
| `outage --duration 30s --rate 5000 --seed 114` | `700m` | 1 | 629,960 | 3,018 | 67 s, 107 s | 74 s |
| `resize --secure --restore-onto 3 --duration 10s --rate 2000 --seed 110` | `700m` | 23 | 1,037,787 | 9,073 | 2.6 s, 43 s | 36 s |

These are of slightly earlier commits, and most of them had a second cluster on the same cores.

| `windlass check local ...` | Cluster | Commit | Faults | Links | Reads | Lag: median, worst | Worst verdict |
|---|---|---|---|---|---|---|---|
| `mixed --duration 3m --seed 101` | `900m` | `a77dafa` | 11 | 3,882,198 | 5,223 | 5.5 s, 28 s | 22 s |
| `mixed --duration 100s --timeout 4s --rate 15000 --seed 111` | `700m` | `2067fc7` | 3 | 2,010,887 | 3,978 | 62 s, 94 s | 45 s |
| `disks --clock manual --duration 150s --seed 102` | `700m` | `a77dafa` | 7 | 3,320,495 | 6,440 | 1.2 s, 5.9 s | 5.1 s |
| `copies --duration 150s --rate 40000 --seed 103` | `900m`, 5 | `a77dafa` | 9 | 7,354,869 | 4,771 | 9.8 s, 36 s | 27 s |
| `in-grace --duration 3m --timeout 4s --rate 5000 --seed 105` | `700m` | `a77dafa` | 8 | 997,582 | 6,459 | 2.9 s, 30 s | 19 s |
| `slow --duration 2m --timeout 4s --rate 5000 --seed 106` | `700m` | `a77dafa` | 6 | 689,780 | 5,557 | 3.5 s, 18 s | 4.5 s |
| `mixed --clock manual --duration 150s --rate 10000 --seed 107` | `700m`, `on_disk` | `172a086` | 7 | 2,077,180 | 5,171 | 3.2 s, 35 s | 28 s |
| `mixed --clock kafka-wall --duration 90s --rate 3000 --seed 109` | `700m` | `a1b39ad` | 13 | 378,981 | 3,628 | 16 s, 30 s | 33 s |
| `RATE=5000 SEED=108 scripts/check-cuts DIR 200` | `700m` | `a1b39ad` | 12 | 1,000,329 | 7,876 | 14 s, 54 s | 15 s |

With `kill-every-window` on windows of 5 s, and under network cuts, the lag has a further cause. Each fault strikes while a window is still
waiting for clients' retries after the last one, and the waits add up.

On seven separate two-core machines with TLS, `record --duration 600s --rate 20000` passed at `3a9da7b`, with 12,000,435 links and 34,350 reads. Its 15 faults
were kills, pauses of one node and of all, cuts in one direction and in both, a slow link, a slow disk, power cuts of one machine and of all, and an emptied
disk. No timely link was rejected, though 986,891 had to wait. The lag was 1.5 s in the median, and 35 s after the power cut of all machines.

A clock that is off by 5 minutes was last checked at `86a8c87`, before state was kept in pages. That run of 17 minutes, on
seven to eight separate machines, had 13 faults, 10.2 million links and 39,105 reads, and no violation. Its worst publish lag was 109 s,
through a power cut of about 25 s on all nodes.
