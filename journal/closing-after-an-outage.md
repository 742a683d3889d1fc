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
