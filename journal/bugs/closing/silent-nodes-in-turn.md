# One silent node after another took windows past 90 s

**Found by** the tester of the core (a model), in [the check of 0.6.0](../../decisions/testing/checking-0.6.0.md).

**How it showed.** The outside check pauses one of five nodes for 3.4 s in every 4. On four cores, windows took up to 100.5 s, and 97.5 s when I repeated it.

**Cause.** Such failures chain, so every window waited until the bound, for a client that may have met each node in turn. No real queue was over 28 s behind.
The bound left 5 s for publishing, which is enough after kills. But once three nodes have come back from silences, the coordinator takes the cluster for starved and waits the next ones out.
A loop then gets on only between two pauses. One took 4 to 8 s, and waited as long for the one before.

**Fix, in part.** A paused node finds on waking what was sent to it. So once a window is half the bound old, no chain leads through an absence if the node's own clock shows a pause for all of it, and its port took connections
throughout. A repeat that a node finds on waking now holds its window for a retry, since its sender may lack the verdict. With TLS nothing changes: a client that gave up in the handshake leaves no request.

| Weighed or tried | Result |
|---|---|
| A shorter bound at all times | `ChainedWaitsTest` has a client that meets restarting nodes for 72 s. |
| Past 60 s, wait only one detour after the last delayed batch that any node saw | 95.0 and 95.2 s. The check repeats old batches, and each looks like the head of a queue. |
| A bound of 60 s while silences are waited out, except for windows that get new batches | The check passed, with 81.4 s. I landed it (`b758e09e`), and the lead had it taken back: it lost links that 85 s had kept, and [the link wins](../../decisions/closing/the-link-wins.md). |
| The fix, without the rule for repeats | A link was late behind a batch that met thirteen paused nodes in turn. |

**Tests.** `ChainedWaitsTest.windowsArePublished…IsPaused` took 92 s before. `aQueueMayMeetOnePausedNode…` and `aClientMayMeetOneCutOffNode…` keep the links.

**Still open.** After cuts, with TLS, or beside a sender that keeps repeating old batches, no node can know that nobody is owed the window. It waits until the bound, and may be published after 90 s.
The outside check has such a sender. `windowsArePublished…IsCutOff` is a known bug. Giving silent nodes up sooner would not do, since a failover takes 2.3 s of each 4.
