# What the fixes of 0.4.0 cost the main job

Each fix's own file has its cost in availability. This is their sum on a run without faults.

    taskset -c 0-7 ./windlass bench manual --workload payments --no-union-find

Five local nodes on eight cores of an otherwise idle AMD EPYC machine, 10 windows of 2.4 million links. The two commits ran in turn, three times each, and every run was exact.

| | `03dcd21` | `cab37b27` |
|---|---|---|
| Median publish lag, s | 0.74, 0.63, 0.69 | 0.68, 0.80, 0.72 |
| Median first byte to published, s | 1.17, 1.00, 1.09 | 1.11, 1.17, 1.08 |
| Acknowledgement p99, ms | 266, 249, 249 | 276, 313, 285 |
| Nodes' processor time for a window, s | 8.18, 6.93, 7.65 | 7.79, 8.36, 7.72 |
| The whole run, s | 37.2, 33.6, 34.0 | 39.1, 39.3, 36.4 |

The lag and a window's processor time differ by less than the runs do. The slowest acknowledgements take about 35 ms longer. The whole run takes 5 s longer and 12% more processor time, by the medians.
Some 2 s of that is what a first start now waits for an existing cluster. We did not look for the rest. At `f492c74f`, halfway through the fixes, the run took 37.4 s.
