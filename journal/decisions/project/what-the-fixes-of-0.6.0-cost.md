# What the fixes cost the main job

`taskset -c 0-7 ./windlass bench manual --export-every 0` ran on both commits in turn, on an otherwise idle AMD EPYC machine, with no run to warm up. All 24 million links of each run were accepted.

| Three runs, in their order | `633a27b8` | `a021b1b3` |
|---|---|---|
| Median publish lag, s | 0.85; 0.67; 0.63 | 0.81; 0.77; 0.93 |
| Worst publish lag, s | 1.28; 0.79; 0.79 | 1.07; 0.93; 0.97 |
| The nodes' processor time for a window, s | 8.8; 6.2; 5.9 | 8.3; 8.1; 9.3 |

By the medians, lag grew by 22% and processor time by 34%. Both lie within the range of the old runs, but only through the first, which was also the machine's first. So I took the cost for real.

A second comparison, with many more fixes and one run of each to warm up (1.07 and 0.74 s), did not bear that out.

| Three runs, in their order | `633a27b8` | `e84f8d98` |
|---|---|---|
| Median publish lag, s | 0.71; 0.66; 0.75 | 0.68; 0.63; 0.70 |
| Worst publish lag, s | 0.91; 0.79; 0.84 | 1.05; 0.88; 0.82 |
| The nodes' processor time for a window, s | 7.1; 6.5; 7.5 | 6.4; 6.2; 6.8 |

Nothing was made faster on purpose in between. So any cost without faults is smaller than what three runs can tell.
