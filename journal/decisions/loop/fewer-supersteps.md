# Fewer supersteps for a small pass

## Problem

A nearly empty superstep took 27 ms on 200 nodes and 400 ms on 1,000, and a pass took about 20 of them. That was nearly all
of the lag at those sizes. The [first loop](contraction-loop.md) ran its phases one after another, and two of them paid two
supersteps for each level of a tree, plus two to hear that a root was a root.

## What changed

| Change | Why it saves supersteps |
|---|---|
| An edge goes to its lower end whether or not that is a root, and moves up from there, as in Rem's union-find. | Climbing and hooking are one step of one superstep. The higher end is never confirmed. |
| Pointer jumping starts with the first hook, and a root answers only once it is hooked. | Jumping is over when the solver is, and silence means that a root survived. |
| The solver traces stored parents too, and starts as soon as the roots that it needs have reported. | Deep ends no longer hold up the hand-over. |
| A pass of at most 16,384 links starts its traces while its ids are being looked up. | One level is traced for nothing. |
| Groups travel on a trailing channel, which the finish reads. | The last superstep only kept them. |

Moving up needs an order in which a parent is above its child, and a child's row does not hold its parent's rank. So a handle
may understate a rank: a parent has at least 2 accounts, or 4 if the child was a ring. A giant's root would then look low and draw
edges, so each partition remembers the 256 highest handles that it has seen.

## Result

Counts from `LocalRunner`, over the last six windows of generated traffic. The small passes follow a preload of 6 million accounts.

| Pass | Partitions | Supersteps before | Without the trailing channel | Now |
|---|---|---|---|---|
| one link between two giants | 40 | 9, the test's bound | 6 | 5 |
| 3,000 payments | 1,600 | 9 to 11 | 6 or 7 | |
| 3,000 payments | 8,000 | | 6 | 5 |
| 10,000 payments, in a deeper forest | 1,600 | | 7 or 8 | 6 |
| 600,000 payments | 1,600 | 19 to 22 | 13 or 14 | |
| 600,000 payments | 8,000 | | 14 | 12 or 13 |
| 2.4 million payments | 40 | 22 or 23 | 14 or 15 | 13 or 14 |
| 2.4 million links, most of which merge | 40 | 25 | | 14 or 15 |
| a shuffled chain of 200,000 | 40 | 28 | | 17 |

A payments window's messages fell from 13.3 to 12.4 million, and a merging one's from 18.2 to 15.6.

Of the 13 supersteps for 600,000 links, two look ids up, three hook, one hands over, four trace, and three solve and attach.

## Weighed on paper, and not built

- **Forward a question up the tree**, at one superstep a level. A giant's root would get one for each asker and each child.
- **Store the parent's rank in the child.** It changes the stored rows, and is stale for the oldest and busiest accounts.
- **Name the largest root in an aggregate.** That serves one giant, and a bridge has two.
- **A larger remainder.** At 600,000 links it would save a superstep or two, for three times the work on one partition. With 8,000
  partitions the busiest already does 40 times the median's work.

## What it costs

A hook's target may now be an account that was attached long ago. The search for paths needs only that each link's accounts were
joined to the hook's two ends earlier, which still holds. A loop that the previous release saved cannot be continued, so the job
refuses it, and the window starts again.
