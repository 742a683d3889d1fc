# One account for the heap

## The problem

Each part of a node had a share of the heap: an eighth for bodies, a fifth for input, a quarter for exports, another for frames, and so on. The
shares added up to more than the heap, several were estimates that left out what mattered, and connections and threads had none. On three nodes
of `900m`, each of these ended a node with an `OutOfMemoryError`:

| Load | Cause |
|---|---|
| Ten clients with batches of 90,000 links | 2.16 MB is just over half a G1 region, and so takes 4 MiB. |
| 1,717 idle connections that had each made three lookups | Jetty's cache of headers, which each connection has for itself. |
| Four exports of a window's links | Eight pages at once, each at least as large as a batch. |
| Four exports of labels with ids of 128 bytes | Pages were bounded in rows. |
| 400 calls for the top 1,000 | Every partition offers 1,000, and nobody counted answers. |
| A restart from `2g` to `512m` with 4.7 million links waiting | A restore loaded all waiting input. |

1,000 event streams took a node of `400m` to 460 MiB, of which 122 were the stacks of threads.

All runs here shared four cores of a busy machine, one run each unless it says otherwise. They give sizes and counts, and only rough times.

## The design

Only the last option was built. The others were weighed on paper.

| Option | Against it |
|---|---|
| Smaller shares that add up | A node of `900m` could no longer take a batch of 16 MiB, though it is idle most of the time. |
| One pool, with a level for each priority at which it is refused | A low priority starves for as long as a high one is busy. |
| Refuse when the heap is full after a collection | G1 tells that late, and cannot say whom to refuse. |
| The serial collector on small heaps, which has no regions | The tests of small nodes would no longer run the collector of large ones. |
| **A part for each use, and a pool to borrow from** | Chosen. It is what HTB does for bandwidth, and `memory.min` for cgroups. |

Reservations that grow in steps can each hold half of what they need. Two rules prevent that from lasting: nobody passes an older reservation that
waits, and each use's oldest may overdraw. A call's reservations cost about 0.1 µs on one thread, and 0.4 µs when four contend for the lock.

Threads lie outside the heap, so they cannot borrow from it. Calls that only wait moved to virtual threads. The others keep platform threads, for
[the old reason](../http/http-server.md), and a kind of call may hold twice as many as are still free. That needs no share for each kind. Queueing calls
for a thread was rejected, because a queued batch is unknown to the closing of windows, whereas a refused one is not.

## What failed

**Counting answers as they arrive was safe and useless.** 400 callers of the top 1,000 were let in on a guess, grew as their answers came, and were each
refused halfway: 31 calls were served in 40 s. The gateway and the owners now remember how large each query's answers were, and wait for that much
before they ask. The same 1,200 calls then took 23 s. Learning only from calls that succeeded failed in the same way on the smallest node, where none did.

**Real sizes halved the room for input.** Nodes of `2g` took 30 batches of 90,000 links for a later window, where they had taken 52. A waiting batch
that wastes over 30% is now kept in pieces, and they take 53.

**Large calls starved.** With connections and streams at 27% of the heap, too little of the pool was left for the largest batch, so they now get 18%. A call
in a long queue came first just as its second ran out, so the first may wait longer. And a batch whose owner was the node that received it was counted
twice, and never fitted.

**A small pool for Jetty's buffers took a node of `384m` to 565 MiB.** A direct buffer that the pool does not keep is freed only by a collection.
With a pool for all threads, and buffers of 8 KiB on small nodes, the peak was 380.

**That was still too much,** since half of the pages were empty. malloc had made about 200 arenas, and compiled code took 45 MiB. Two arenas and 32 MiB of
code brought the peak to 348. The launcher now asks for four arenas, and the code cache follows `--memory`. With TLS the same load
peaked at 398 MiB, so TLS now takes 40 MiB from the pages.

**A stalled frame was first given 2 s,** and up to twice that by the way it was checked. By then the kernel had ended the connections that waited behind it.

**Pages past the bound come from scratch files, and a full disk refused them with the disk's own exception.** In a step that was blamed on the job, and in a
standby or a restore it ended the node. A roll-back after such a refusal was exact in 3,000 random trials, but a standby would apply the same half-applied
changes again. So a state that is refused a page now counts as damaged, and its partition moves or is restored.

## Exports

[195 exports in one second](../cluster/coordinator-at-full-size.md#exports-that-all-start-at-once) overloaded a cluster because each asks every node, and each gave way to
windows only for itself. A cluster now has 40 seats, as many exports as five nodes of 1 GiB of heap allowed before, and a node's exports give way together.

| 195 exports of 272,000 labels on three nodes of `1g` | Quiet lag, median | Lag meanwhile: median; worst | All done after |
|---|---|---|---|
| Before | 0.09 s | 0.33; 1.39 s | 17.5 s |
| After | 0.12 s | 0.17; 0.43 s | 14.1 s |

The client shared the nodes' cores, and memory, not the seats, was what held exports back here. In another run, each window changed many accounts, and the
exports of the first window took 141 s against 20. Reading ever further back is the likely cause, and windows that keep the node busy half of the time another.

## A shortage that came and went

A test once saw "short of memory" in the status and not in the metrics a moment later. Three runs on real nodes did not show it again. The code had two ways to it, and
the simulation shows both. A pass that took over 3 s counted as a shortage until it ended. And any published window hid a real shortage for 3 s.
A shortage now begins only when no pass is running, and lasts until the need is below 95% of the limit.

## What a node needs whatever it does

After a collection, an idle voter of five holds 24.5 MiB, at `384m` as at `6g`. A single node with TLS held 42 MiB. A connection takes 3.3 kB, or 9 kB with TLS,
and an event stream about 27 kB besides.
