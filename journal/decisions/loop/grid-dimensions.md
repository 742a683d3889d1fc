# A grid of more than two dimensions

## Problem

At 1,000 nodes on 200 one-core machines a quiet window took 8.5 to 12.4 s, nearly all of it 22 almost empty supersteps of about
400 ms. A node sent 62 frames in each, and a core ran five nodes.

That is 1.3 ms for a frame, which seemed too much. Reading `Courier` gave a second cause: a frame counted as lost if the next
barrier had not proved its arrival within 250 ms. Once a superstep took over 125 ms, every frame was sent again, with an
acknowledgement, which made the next superstep slower still. We did not measure the two causes apart.

## Options

| Option | Frames for each of 1,000 nodes | Why not |
|---|---|---|
| rows and columns, as it was | 62 | |
| Bruck's rotation, which suits any number of members | 20 | Members would add floating-point aggregates in different orders, and could disagree on when a loop ends. |
| a full grid with one short last row in each dimension | 20, but hundreds for the members of a short row | |
| a tree for the barrier, and frames only where there are messages | about 2, plus data | A receiver no longer knows what to wait for without a second round of counts. |
| **blocks split again and again into nearly equal parts** | at most 20 | chosen |

In the chosen layout a member hears from one member of each other part of its block. So every member of a block adds the same
tallies in the same order, and uneven sizes cost a few members a second frame to some parts. The wait for proof now grows by 2 ms
for each node.

## Measured

Propagation along a chain of 100, lag divided by its 106 supersteps, leaving out each cluster's first window. Four clusters of 195
one-core workers ran on the same machines and were timed in turn, so all are slower than the 24 to 29 ms that rows and columns had
taken alone on other machines.

| Side | Hops | Frames | A superstep |
|---|---|---|---|
| direct | 1 | 194 | no window within 30 s |
| 14 | 2 | 26 | 51 to 56 ms |
| 6 | 3 | 15 | 41 to 47 ms |
| 4 | 4 | 12 | 37 to 41 ms |

We expected the time to follow the frames, and it does not: each hop also waits for its slowest sender. The fourth hop gains a
tenth and copies a heavy superstep's messages once more, so sides stop at 8.

At 1,000 nodes a superstep takes 129 to 168 ms. Direct exchange there published nothing in 110 s, and the cluster lost its coordinator.
With [fewer supersteps](fewer-supersteps.md) as well, a quiet window takes under 2 s.
