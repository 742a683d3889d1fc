# The baseline

Commit `77d8d65` is the baseline: the first that ran from start to finish on a cluster. Its default job is propagation,
and it holds the HTTP benchmark. Time it against a later commit with the same command in both checkouts:

    taskset -c 0-7 ./windlass bench manual

Propagation was written and committed first, but contraction was written while the cluster was still being built, so
the baseline already contains it as `--job contraction`.

The first run, on five nodes of a machine that was busy with other work, was exact in all ten windows of 200,000 links,
with a median publish lag of 0.73 s.
