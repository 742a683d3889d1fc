# What the fixes of 0.4.0 cost the main job

Each fix's own file has its cost in availability. This is their sum on a run without faults.

    taskset -c 0-7 ./windlass bench manual --workload payments --no-union-find

Five local nodes on eight cores of an otherwise idle AMD EPYC machine, 10 windows of 2.4 million links. The two commits ran in turn, three times each after a warm-up, and every run was exact.

| | `03dcd21` | `7229221e` |
|---|---|---|
| Median publish lag, s | 0.71, 0.65, 0.62 | 0.58, 0.59, 0.63 |
| Median first byte to published, s | 1.11, 1.10, 0.97 | 0.96, 0.93, 0.96 |
| Acknowledgement p99, ms | 300, 295, 252 | 231, 299, 284 |
| Nodes' processor time for a window, s | 7.95, 7.70, 6.82 | 6.75, 6.49, 6.67 |
| Processor time of the whole run, s | 221, 233, 213 | 218, 224, 223 |
| The whole run, s | 34.2, 35.3, 33.2 | 35.4, 36.1, 36.0 |

The windows are no slower. The whole run takes 1.8 s longer by the medians, about what a first start now waits for an existing cluster.
The same comparison at `cab37b27` showed 5 s and 12% more processor time, and at `32467656` 1 s and 5% less. Nothing was tuned in between, so differences of that size may be noise.
