# The bound and the time that the cluster owes

**Problem.** The bound of 85 s had twice been tightened after a run with late windows: repeats got only 40 s, and outages of up to 27 s counted against it. And a check had 669 late batches after a kill of all nodes.
Three things were to hold.

1. With no fault, no plain sender takes a window past 90 s, whatever it repeats.
2. Nor do single nodes that fail one after another.
3. Time in which the cluster could not take a sender's links never counts against that sender.

## They cannot all hold

| Case | Why not | Who wins |
|---|---|---|
| Short failovers take a quarter of the time, and a sender has less than that to spare. | It falls behind without limit, and only through failures. | The link, once its new batches show it. |
| The same failures, and a client that meets each node just as it fails. | No node ever sees it, so the run equals one without it. The cluster could take its links at any other node. | The window, at 85 s. Otherwise the second rule would hold in no run at all. |
| The same failures, and a link behind over 80 s of repeats. | A sender can repeat for as long as the window is open. | The window. Long outages do put it off. |
| The cluster is short of memory or disk. | No process has failed, but links cannot be taken. | The link. A shortage counts as a fault. |
| The same, but only a close, an expiry or a repair can make the room. | The wait would keep the link out for good. | The window. |
| With no fault, or long after one, a sender sends more than the cluster can run. | Its own batches cause the push-back. | The window. |

## Choice

There are two bounds. The first is for all guesses, and leaves out every outage of 6.25 s or more. The second is for the windows of a queue whose new batches have come nearly as old as the first, and adds the *arrears*.
Those grow while ingest is down, and while the next windows' batches find no room in a shortage. Push-back after either adds up to twice its length, which was a judgement and [is gone](../../bugs/closing/late-in-a-slow-recovery.md). They run down at a tenth of the clock's rate, never exceed the first open window's age, and are gone once nobody is behind.
This replaces the 40 s, the rule of a third, and the 90 s that `--max-retry-wait` allowed by default.

| Option | Against it |
|---|---|
| The bound of 0.4.0: 85 s of working ingest since the window's end | All windows that ended in an outage reach it together, wherever the queue is. Kills every 4 s gave lags of 116 s. |
| Arrears for every window | Outages that come often would add up without limit, while chains of absent nodes hold windows to the bound for nobody. Not built. |
| All push-back adds to the arrears | A sender with a stopped clock would hold its window until the cluster is full. Not built. |
| All push-back after an outage counts | Built first. A tester's flood then held windows for 131 s and more after one pause of 10 s, since the recovery never ended (`BeyondTheBoundTest.anOutageGives…`). |
| Every shortage is waited out | Built first. A review asked about clusters that had healed by expiry. Under one retrying sender they never did again, nor did a window that was too large for the budget (`BeyondTheBoundTest.…IsNotWaitedOut`). |
| Any old batch shows a queue | Built first. Repeats that a failover had held up took a window to 107 s. Now only a node that knows a batch to be new says so. |

## Measured

In `BeyondTheBoundTest`, one sender makes a batch a second for three simulated nodes. None is late now.

| Fault | The first late batch before was made at |
|---|---|
| All nodes down for 200 s, and a sender that gains 0.4 s with each batch | 129 s |
| All paused for 3.5 s in every 6 s | 88 s |
| Disks short for 150 s | 0 s |
| All down for 40 s, and then slow and full for 150 s | 47 s |

**Cost.** Beside a silent node, repeats hold a window for 85 s, where it was under 50. An outage of 12 s among endless waits gives 97 s, where it was 85. In a shortage nothing is published while a plain sender retries,
unless that may make room. Beside a writer that was already so.
