# A node that had run a loop reported no busy time

**Found by** a run of the suite on two cores, in which `MetricsIT` read a 0.

**Cause.** Inferred, since the log was not kept and the test passed in further runs on two busy cores. Of the values that it wants above 0, only `windlass_loop_busy_seconds_total` can be 0 on a working node. It added up differences of a clock of
whole milliseconds, and each step of a tiny window takes less than one.

**Fix.** The time is added up in nanoseconds, and rounded up.

**Test.** `ComputeThreadsTest`.
