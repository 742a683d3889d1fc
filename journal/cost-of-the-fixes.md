# What the fixes of 0.4.0 cost the main job

Each fix's own file has its cost in availability. This is their sum on a run without faults.

    taskset -c 0-7 ./windlass bench manual --workload payments --no-union-find

Five local nodes on eight cores of an otherwise idle AMD EPYC machine, 10 windows of 2.4 million links. The two commits ran in turn, three times each, and every run was exact.

| | `03dcd21` | `f492c74f` |
|---|---|---|
| Median publish lag, s | 0.97, 0.64, 0.62 | 0.60, 0.71, 0.69 |
| Median first byte to published, s | 1.60, 1.04, 1.04 | 1.04, 1.10, 1.02 |
| Acknowledgement p99, ms | 385, 261, 240 | 308, 318, 306 |
| Nodes' processor time for a window, s | 10.05, 7.45, 7.41 | 7.35, 7.81, 7.27 |
| The whole run, s | 44.4, 33.9, 34.8 | 37.5, 37.4, 36.6 |

Every median of the new commit lies within the old one's range, but the old one's first run was slow, probably from a cold machine. Against its other two, the run takes
2 to 3 s longer, which is about what a first start now waits for an existing cluster, and the slowest acknowledgements take about 60 ms longer. We did not look for the cause of that.
