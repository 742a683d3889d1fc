# The test of a hub's cost depended on the scheduler

**Found by** a run of the whole suite on two cores.

**How it showed.** `RemediesTest.aHubBurdensNoWorkerOfContraction` failed once, with the busiest partition at 1.505 times the median's work. The limit is 1.5.

**Cause.** Each thread combines the messages of the partitions that it happens to take. So the ratio was 1.39 on 32 cores, 1.42 on 8 and 1.47 on 2, and differed from run to run. I first suspected a random seed, but one core gave 1.45 each time.

**Fix.** The test was wrong, and all of its class now run on one thread, with the same limits and workload. A second reader (a model) agreed. The other tests of balance are far from their limit, at under 1.2 on 32 cores, so I left them.
