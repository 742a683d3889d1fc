# When a window may close on the wall clock

## Problem

An outage of ours must not make a client's links late, but every second that a window is kept open counts as lag.

## Options

1. **Restart the grace after any trouble.** Simple. With a 5 s grace and a 3 s failover just before the close, it
   costs 7 s of lag on paper.
2. **Count only up-time against the grace.** The same case costs the failover, plus whatever a client needs to retry.

The second is built, with three additions that each close a hole found by thinking it through:

- After an outage nothing closes for 2 s, because clients were told to wait 1 s. With a short grace they would otherwise
  be late through no fault of theirs.
- A window then stays open while links for it still arrive. A producer with two minutes queued needs longer than any grace.
- Every member is asked once more just before the close. A node that died half a second ago has not been noticed, and
  requests are stuck on it.

## A deadlock to avoid

Push-back counts as an outage. If a node is full of input for windows that are still open, refusing more would keep them
open, and so keep it full. That kind of refusal therefore does not count, and the next window to close gets twice the
room, so that later windows cannot crowd out its stragglers. Any hold ends after 60 s of working ingest.

## A wrong guess: any link means "still streaming"

The first rule held a window for as long as any link had come for it in the last second. The outside checker sends 1% of its
links late on purpose. Each was let into the held window and renewed the hold, so with no fault at all the lag stood at 7 to
22 s, 45 s after the start. A queue that is draining takes a large share of what arrives, and stragglers take a small one.
So a window is now held only while it and its predecessors get over 5% of the last second's links, over the whole cluster.

## A wrong guess: a stuck request costs one time-out

While a node was silent, a short grace was raised to 5 s, which covers one time-out and a retry. The simulated run with a
1 s grace passed on its one seed. On 10 seeds of each of its 12 cases, 3 runs of 120 failed, all alike: a node was paused
0.4 to 2.6 s before the record's window ended, the client picked nodes at random and met that node two or three times, and
the window closed while the node was still paused and still held the request. A client behind a load balancer does the same.

| Option | Against it |
|---|---|
| Count a silent node's whole silence as an outage | A node that never returns would add the bound to every window near it, on top of the grace. |
| Raise the least grace to 10 s | It costs 5 s of lag in every window for a minute after a death, at the default grace. |
| Tell a dead process, which holds nothing, from a paused one | A machine without power looks paused, so the rule is needed anyway. |
| Hold only windows that end after the node's last sign of life, until it is back, and at most 10 s from that sign | Chosen. At the default grace it adds nothing beyond 5 s of lag, and only if the node fails in a window's last 5 s. |

A new coordinator has never heard its silent predecessor, so it counts from the predecessor's last write. With this rule 200
seeds of the hardest case pass. No bound can cover a client that keeps calling a node that stays silent.
