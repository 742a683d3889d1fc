# One silent node after another took windows past 90 s

**Found by** the tester of the core (a model), in [the check of 0.6.0](../../decisions/testing/checking-0.6.0.md).

**How it showed.** The outside check pauses one of five nodes for 3.4 s in every 4. On four cores, windows took up to 100.5 s, and 97.5 s when I repeated it.

**Cause.** Such failures chain, so every window waited until the bound, for a client that may have met each node in turn. No real queue was over 28 s behind.
The bound left 5 s for publishing, which is enough after kills. But once three nodes have come back from silences, the coordinator takes the cluster for starved and waits the next ones out.
A loop then gets on only between two pauses. One took 4 to 8 s, and waited as long for the one before.

**Fix.** While silences are waited out, the bound is 60 s. Windows for which new batches have come in the last 15 s keep the whole bound, and the arrears.

| Weighed or tried | Result |
|---|---|
| A shorter bound at all times | `ChainedWaitsTest` has a client that meets restarting nodes for 72 s. Publishing is prompt there, so it would be lost for nothing. |
| Past 60 s, wait only one detour after the last delayed batch that any node saw | 95.0 and 95.2 s. The check repeats old batches, and each first repeat looks like the head of a queue. |
| Let no chain go through a paused node, since it finds its requests afterwards | It finds none whose client gave up during the TLS handshake, and a node that was cut off finds none at all. Not built. |

**Test.** `ChainedWaitsTest.windowsArePublishedWithin90Seconds…`, with pauses and with cuts, took 92 s before.

**Cost.** Under such faults a link is `late` if its client brings no node a new batch for 15 s, at a time when its window is over 60 s old. That was 85 s. No node can know of that client, and
[the two promises exclude each other](../../decisions/closing/the-link-wins.md#they-cannot-all-hold) for it.
