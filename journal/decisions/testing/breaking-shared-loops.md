# Trying to break shared loops and repairs beside the windows

**Problem.** [A backlog in one loop](../loop/a-backlog-in-one-loop.md) and [repairs beside the windows](../state/repairs-beside-the-windows.md) both change how a window is computed. Each had been tested only by its author,
and mostly apart from the other. This check was made without either, against [the guarantees](../../../docs/guarantees.md), on four cores.

| Way | What it covered | Found |
|---|---|---|
| Real clusters of 1 to 5 nodes, with all answers recorded and judged by a separate oracle | Ten finished runs, and 3,900 windows, of which about 2,200 got every kind of read. Jumps of the watermark, short windows, kills, pauses, starts of all nodes, the grid, tags, expiry, and two restores of an earlier window. | nothing |
| The outside checker with `--retract` | 53 pauses of a secured cluster, and a slow node. A third run, with expiry, an old disk and a start of all nodes, was cut off by its time limit. | nothing |
| A fuzzer of the job in one process, now `MixedRunTest` | 2,600 seeds that mix backlogs, passes, spare time, lost heaps and five shapes of graph | **Two wrong answers** in repairs: one at seed 17, and one when their author ran more |
| 17 nodes whose datagrams were dropped: 5%, 40%, all, the large ones, those to one node | 3,700 lookups of up to 16 ids | No wrong answer, and no node taken for failed. When all were dropped, one lookup got a 503 and the slowest took 2.7 s. |
| `ingest --late restamp`, two at a time and killed, beside a denial and node faults | 60,000 links | Each counted once. |
| One key raced by links, two changes of tags and a retraction | 300 keys, and a kill | One won each time, and only that took effect. |
| A sample file saved in 58 other ways | `components` | No misreading. |

**The wrong guess** was that real clusters would find the most. A run there takes three minutes and has a few dozen repairs, with the default effort. In that time the fuzzer tries hundreds of seeds with tiny limits, so that
repairs span passes and are given up. Only one seed in hundreds failed, so CI's few would have missed both bugs. The test keeps the two that did, and each fails with the fixes taken out.

**What all of this missed.** Several of the cluster runs were on builds that [lost links](../../bugs/loop/resumed-pass-leaves-input-out.md) when a pass was resumed from a cut. Real loops this short are never cut, and the fuzzer
has no coordinator. Fresh seeds of the simulation found it. So after a change to the loop, run many seeds of both before any cluster.

**A false alarm.** The checker's run that was cut off showed 39,190 violations of exactness. It learns of expiries only from a list that it reads at its end. With that list fetched from the cluster and added, none was left.
That run still does not count as a pass.

**Not tried.** A somewhat slow machine, which takes several hosts. A window held by a hold. Wiped disks, lost zones and changes of nodes beside a backlog.
