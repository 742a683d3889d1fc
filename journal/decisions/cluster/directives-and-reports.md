# The coordinator repeats what it wants

## Problem

A window needs five things from every node: a heartbeat, a close, a run, a result and word of the publication. Each
can be lost, overtaken, or meet a change of plan or of coordinator halfway.

## Options

1. **A call for each**, retried until answered, with heartbeats beside them. This was the first sketch. It needed a
   rule for every pair of call and failure, a way for nodes to find a new coordinator, and a fiber for each node and call.
2. **Level-triggered state.** The coordinator sends its whole wish, and each node its whole state, on every change
   and four times a second. Nothing is retried, the messages are the heartbeats, and a new coordinator simply starts talking.

The second is built. It was chosen for having fewer cases, not by measurement.

## What follows from it

- **Silence is counted in rounds, not time.** A paused coordinator would otherwise wake and condemn everybody.
- **A node is alive only if it echoes a newer directive.** That catches a one-way cut in either direction.
- **Voters watch the control record, not the coordinator's messages.** With one broken link between two voters,
  each would otherwise depose the other for ever.
- **Broken links between workers** are invisible to the coordinator, so a slow call starts pings, nodes report whom they
  cannot reach, and the coordinator drops nodes until no complaint is left. Relaying through a third node would keep that
  node's capacity, but needs routing in the exchange, in ingest and in reads.
- **One record holds every decision**, so compare-and-set is all the fencing that the coordinator needs.

## Departures from the starting design

- **Closes are not logged in each partition.** The first open window is stored once, in the control record, before
  anybody hears of it, and a new owner gets it with its plan. That saves one synced append for each partition and window.
  The verdict itself is logged, as the two times between which records were accepted, so a repeat can be answered from
  its own body.
- **Closes and commits are not spread over a tree.** The coordinator talks to each node directly.
- **Input and state share one partition number**, so there is one assignment and one fence.
