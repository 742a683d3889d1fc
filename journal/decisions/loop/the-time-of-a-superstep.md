# The time of a superstep on many small machines

## Problem

On [fifty two-core machines](../testing/one-benchmark-for-the-target.md) a superstep took 40 to 190 ms, whatever it held. On one machine it takes a few.

## The question for many machines

One machine has no network, and its nodes do not wait for other tenants. So only separate machines can tell: **how much of a superstep goes to the network, to waking threads, to pauses
and to our own code, and what does a bare barrier cost there?** Messages go by the grid from 40 nodes on, so we take the same fifty, for a few minutes at a time.

Fifty nodes have one star and two hops. **Do five stars, three hops and one coordinator still publish a window within a second?** That takes the target's 200 machines, once.
