# A cluster that had fallen behind stayed behind

**Found by** a tester, which was a model. One run of 0.7.0 on twelve nodes at 500,000 links a second was 13 s behind before any node was slowed, 53 s with four slow, and over 30 s half a minute after they had recovered. That run's traces were not kept.
We got the same state at 800,000 links a second on sixteen busy cores: 13 s behind after half a minute. After its windows had been held for a minute, it fell further back for as long as the load lasted.

**How it gets there.** New processes run uncompiled code, and the first live window took 5 s. Any pause of a few seconds does the same.

**Why it stays.** On time, early passes cut a window into parts that the solver takes in about seven supersteps. A late cluster has no early passes, so each window comes whole.
A pass of over six times 65,536 links counted as a bulk load, and went to rounds of hooking. Those take 15 supersteps, and no other window can share them. So from 393,000 links a window on, a backlog shared nothing, and shrank only if 15 supersteps took under a second.
Three more things stood behind that one:

- After a pass with rounds, partitions look their links up in a way that does not weed them. The next pass then seemed large too, and so did every later one.
- A batch held a quarter of a pass's input, which was two such windows with `--memory 3g`.
- The solver reckoned 1,000 bytes for an edge, which left room for one.

**Wrong guesses.** We first suspected the manual clock, on which a pending retraction stops all sharing, but the benchmark leaves that clock after its preload. The limits on a batch, which had been blamed, were never the first to bind.

**Fix and cost.** [The decision](../../decisions/loop/a-late-cluster-gets-cheaper.md) has both, with the figures.

**Tests.** `LargeBacklogTest`, `BatchRoomTest`, and two new cases of `SharedLoopTest`. Those of the first and the last class failed when their part of the fix was switched off, but for `butNotWhereBarriersAreQuick`, which guards the old way.
