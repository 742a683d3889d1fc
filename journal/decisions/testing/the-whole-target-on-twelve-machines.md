# The whole target's rates on twelve machines

## The question for many machines

The [last run](../loop/twelve-machines-with-heights.md) had 32,000 lookups a second by HTTP, no pause and no lost zone, and its hub took 56 s. Since then a hub's ends explore together, slices pause when a pass has no spare time, and lookups have their own connections.
On one machine a round trip takes a twentieth of what it takes between machines, and 32 cores cannot carry these rates. So only machines can tell: **do twelve eight-core machines hold a million links and 250,000 lookups a second with removals from anywhere, through a burst, a hub, a pause, a kill and a lost zone?**
