# The known stalls, tried again on one machine

The fixer of stalls (a model) made these runs. Each figure is one run, on a machine that others were using.

| Stall | Try | Result |
|---|---|---|
| [148 s after a kill of all nodes](checking-0.5.0.md#the-last-check) in a large pass | The same check and seed 71, on four cores of its own, shortly after `b758e09e`. It had 20 faults and 7.9 million links. | Not seen. That fault gave 48 s, the worst 57 s, and no timely link was late. Three more such kills with seed 41 at `ca46ad58` gave 32 s. |
| A lookup's 429 in a handover | That run | None in a handover, but over 30 at other times. Most were for a node's memory for answers. |
| Lookups of 8 to 11 s round a zone's loss | `bench whole` at `96a63218`, with nine nodes, a million accounts and 2,000 lookups a second. The machine's load rose to 171 on 32 cores. | **Seen:** a p99 of 15.9 s, against 0.22 s before the fault. Every answer was exact. Restarting nodes and other work took the same cores, so no cause can be told from that. Not mended. |
| Windows that are late as a zone returns | That run | Seen too, with 42 s, and as little can be told. |
| 16 nodes that start on one core | `start-short-of-cpu.py` at `ca46ad58`, on a core of its own | A fresh window took 89 s, with one leader, one coordinator and one plan. That is no slack. [What is left](../cluster/polls-that-crowd-out-a-start.md#what-is-left) is compiling, and I changed nothing. |
| A superstep of 30 s after a narrow link | The outside check's `slow_node:network` | Could not be tried: this kernel lacks the queueing discipline that narrows a link. |
| A superstep of five minutes, with 20 nodes on four busy cores | `bench whole` with as many | At a load of 178, the cluster had not started after some three minutes, and I ended it. The simulation's seeds had no such superstep. |

Two hundred machines that fall behind were not tried.

## The simulation

The seeds 27661 and 39380 pass at `ca46ad58`, and so does round 10136. But other code draws other runs from a seed, so that says little. Of 600 new seeds with writers, three failed.
Two [are mended](../../bugs/cluster/stuttering-coordinator-keeps-the-bar-up.md#again-after-partial-cuts).

The third, 60420, is of 39380's kind. One partition had passes of 128 bytes, and saved its loop at every superstep. A pass took 75 ms, and a window of 100 ms up to eight passes. So it had more input than it could run, with no fault needed.
No user can choose those sizes. I left the run as it is, since other limits for such seeds would make it less strict.
