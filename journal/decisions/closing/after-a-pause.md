# How long plain senders are awaited after a pause

**Problem.** `FailoverTest` stops a node for 8 s in every window, and allows a lag of 15 s. Its runs with pauses reached 14.2 s, so any change that moved a seed could fail it. The wait was the pause and 6.25 s more,
in case the silence had been a cut and TCP was still backing off.

**Choice.** The coordinator already tries a silent node's client port. If that has accepted every connection and the process is the same, no request is on its way. It then waits 3.75 s, of which 1.5 are slack.

| Worst lag of each run, s | Before | After |
|---|---|---|
| 22 runs with pauses | 11.8 to 14.2 | 9.8 to 11.7 |
| 6 runs with kills | 9.3 to 13.1 | the same |

**What failed.** The same for a node that had restarted, if its port had always accepted or refused. That gained nothing in the runs with kills, and made a link late in `ChainedWaitsTest`, where a node crashes every 2 s.
