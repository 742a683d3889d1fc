# Blocking code that takes turns

## Problem

The real coordinator, ingest and recovery code had to run inside a deterministic simulation, and still be readable.
Most of that code is "try, wait, look again, retry".

## Options

None was measured against another: this was decided on paper, before any code.

| Option | For | Against |
|---|---|---|
| State machines on one event loop, as in Kafka's Raft | simple to simulate | a superstep with a cut, a retry and a restore becomes a dozen states |
| Chains of `CompletableFuture` | simple to simulate | loops and cancellation read badly |
| Plain threads and locks | reads well | the interleaving cannot be replayed, and every field needs a lock |
| Fibers: blocking code, one running at a time | reads like threads, replays like an event loop | one control thread's worth of CPU for each node |

## Choice

Fibers. In production they are virtual threads that hold one lock and release it at each wait. Heavy work goes to
platform threads through `compute`, since the operating system pre-empts those and a long step must not delay a
heartbeat on a one-core machine.

Two rules came out of writing it:

- A cancelled fiber still waits for its `compute` call. Otherwise a new attempt could roll state back under a step
  of the old one.
- A fiber never takes a partition's monitor, because a step may hold it for long. Even closing a partition's state is
  handed to a compute thread.

The price is that frames are encoded while holding the turn, which is serial work on a many-core node.
