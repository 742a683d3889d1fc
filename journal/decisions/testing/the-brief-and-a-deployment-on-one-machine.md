# The brief's case, and a deployment, on one machine

**Problem.** Release 0.7.0 was built for one-second windows on a few large machines. Nobody had run the brief's own case on it: many small nodes, one-minute windows and default settings. And every figure left out text ids, caps, expiry, TLS and auditing.

**Outcome.** The brief holds, with windows published as soon as in 0.6.0. Acknowledgements are slower there. A deployment keeps the goals for links and removals at a tenth of the target's rates on 16 cores, but has little to spare. [The manual](../../../docs/performance.md#a-hundred-small-nodes) has the tables.

## The brief's case

| Way to run it | Verdict |
|---|---|
| `bench whole --window 1m` | It sets the grace and the wait for retries to 0, so its settings are not the defaults. Its hub and its bridge are retracted, where the brief's arrive. |
| `bench wall --faults` of 0.6.0 | It has the brief's traffic, but strikes once in a window, and not in the first or the last. |
| **That client, with a script that strikes every 20 s** | Chosen. One client then measures both releases. |

We took 100 nodes and not 128, since 16 nodes had kept four cores three quarters busy. The machine had the time for only two windows in each of six runs. So the hub came in the first window, to JVMs that were still compiling, and nothing was preloaded.
The same seed chose the victims of every run.

| Three runs | 0.6.0 | 0.7.0 at `853348d1` |
|---|---|---|
| Processor time of the whole run, s | 3,984; 3,722; 3,784 | 3,963; 3,917; 4,037 |
| Time that the cores waited for the host, s | 62; 6; 15 | 71; 38; 166 |
| Acknowledgement p99 in the first window; in the second, ms | 415, 973; 418, 885; 352, 1,002 | 1,085, 1,250; 518, 1,262; 1,488, 829 |

Of a window's 7 to 16 s, all but about one is the wait for plain senders' retries after a fault. Neither the hub nor the bridge shows in the rest.

**The acknowledgements' median was 1.4 to 2.5 times that of 0.6.0.** We did not find the cause. Each now waits for a receipt on a fourth node, so a write meets more slow or absent nodes, and the host was less quiet in the runs of 0.7.0.
[A study on five nodes](../ingest/acknowledgements-that-waited-twice.md) has since measured what a receipt costs, and removed two other waits. This case was not run again after that.

## As deployed

Both clusters ran side by side, each on 16 cores. Over the three runs the 32 cores waited for the host for 3,583, 3,009 and 656 s, which is 37, 30 and 8% of their time. The results follow that more than anything else.

| p99 until a lookup shows a link, s | Calm | Burst | Hub | Pause | Kill | Zone | The hub took |
|---|---|---|---|---|---|---|---|
| Plain, 37% | 2.4 | 2.8 | 4.3 | 7.9 | 7.6 | 2.5 | 35 |
| Plain, 30% | 1.2 | 2.6 | 4.9 | 4.8 | 3.5 | 6.6 | 33 |
| Plain, 8% | 1.1 | 1.1 | 1.7 | 1.5 | 1.6 | 1.3 | 7 |
| Deployed, 37% | 8.1 | 17.1 | 18.7 | 20.7 | 16.5 | 8.1 | 78 |
| Deployed, 30% | 8.4 | 11.9 | 16.2 | 21.4 | 34.3 | 30.1 | 106 |
| Deployed, 8% | 1.1 | 1.1 | 2.3 | 1.7 | 1.1 | 1.5 | 10 |

The deployed cluster was behind already in the calm phase of the two busy runs, and expiries then took up to 113 s. We did not measure which of its additions costs most. That is the next thing to try, with one added at a time.
