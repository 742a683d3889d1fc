# The solver on 200 nodes

## Problem

[Two hundred two-core machines](../testing/one-benchmark-for-the-target.md#two-hundred-machines) kept up with 500,000 links a second, and fell 31 s behind at a million. That is only 5,000 for each, and
[6 supersteps](a-window-in-six-supersteps.md) took about 0.4 s at a quarter of the load. No profile had been taken.

So we ran 200 nodes' loops on one thread, with the real job, mail and grid, and no sockets: 1,600 partitions, windows of a million links of `bench whole`, and each node's heap of 1 GiB as the bound on the solver. There were only 3 to 5 million accounts.
For each superstep it gave the processor time of the mean and of the busiest node, and the bytes of each hop. The counts are exact. The times are of a busy machine, and differ by half between windows.

| Superstep | Mean node, ms | Busiest, ms | Most MB into or out of one node in a hop |
|---|---|---|---|
| Ask, answer, and make edges, together | 3 to 5 | 7 to 11 | 0.7 |
| Hand 144,000 edges to the solver | 1 | 2 | 6.9 |
| Report 71,000 roots | 0.4 | 22 | 4.4 |
| Solve | 0.4 | 73 | 7.3 |

The giant's root, the grid's parcels and the finish are no limit: relaying took a node 4 ms. The solver is serial, but 0.1 s does not explain a collapse. **Running four waiting windows did.**

## A backlog made each window dearer

Waiting windows [share a loop](a-backlog-in-one-loop.md), and are all looked up before anybody knows how many edges they have. The solver had room for 243,000, so it took one window. The next pass looked the rest up again, and again kept one.
With four waiting, a window cost 3.5 times the bytes and two more supersteps. On 200 nodes up to ten are offered. So a cluster that had once fallen behind at that load could not catch up. Fifty nodes never showed it, since several of their windows fit.

Now each partition remembers how many edges the last pass gave the solver, and looks up only the windows that would fit four fifths of its room. A wrong guess costs one pass, and no answer depends on it.

## Each change by itself

| Change | Where it shows | Before | After |
|---|---|---|---|
| Only the windows that will fit are looked up (`ebe7c09b`) | With four waiting: a node's MB for each published window | 9.3 | 2.5, or 2.7 without packing |
| | its ms in the job | 18 to 22 | 5 to 6 |
| | supersteps | 8 | 7 for two windows and 6 for one, in turn |
| Edges between two busy parents meet their repeats at a partition that their ends choose (`7f130e28`). It adds no superstep. | the solver's edges | 150,000 | 88,000 |
| Messages of seven or more fields are packed in a grid (`7ad3ffcf`) | MB into and out of the solver | 15.4 | 4.6 |
| | the busiest node's MB, summed over all hops | 22.7 | 9.3 |
| The solver stays in one partition (`54e6b959`) | the busiest node's ms, in a JVM's first and second such window, against its next three | 156; 126 | 73 to 87 |

The solver had moved with each window, to spread its work. On 200 nodes a JVM so solved one window in 200, and would have had that code optimised after half an hour. We had guessed that cold code costs five to ten times as much. It was twice, though there the compiler
had spare cores, and rounds of hooking had warmed part of it. The price is that one node always has that work, and its heap always sets the bound.

The floor for the edges is about 83,000, which are the window's new links between different components. The others were repeats among the newest accounts. Their parents are busy, so nobody asks for the grandparent, and each partition kept its own copy of each edge.

## What lost

| Tried | Result |
|---|---|
| Sending an edge to its repeats if either parent is busy | Twice as many such messages, and the solver still got 91,000. |
| Packing all messages | A node's bytes fall from 2.5 to 1.4 MB, for about 4 ms more. That is 4 ns for a saved byte, and a plain socket takes 0.35. It would pay only through tunnels like those of our test machines. |
| The solver sends its results one partition after the other (`9dbda215`) | A median of 71 ms for its superstep, against 67 before |

## Not built

- **Several solvers.** Each would need whole components of the window's edges, and finding those is the problem itself.
- **A solver that gets only the edges,** while the owners attach. That saves an estimated 35 ms, and costs a superstep of 30 to 50.
- **A higher bound for bursts.** From 1.5 million links on, such a cluster joins in rounds: 2.2 million took 14 to 16 supersteps, with 31 to 44 ms on the busiest nodes. The solver could take them in 7, but with some 130 ms of its own and 10 MB, which is about as long.

## Left

The solver still takes 50 to 90 ms of a window of a million links, where the mean node takes 5.

The loop may not have been the only cause. At a quarter of the load a worker's machine was already 0.6 of two cores busy, and a voter's up to 1.4, while the engine's threads took under a tenth of a core. The rest was packets,
and by our estimate mostly those of lookups.
