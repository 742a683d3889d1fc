# Twelve machines with removal by heights

## The question for many machines

Removal now goes by heights, a hub is prepared in slices, lookups take other paths, and a backlog shares larger loops. All of that was timed on one machine, where a superstep takes a millisecond or two.
A repair is mostly supersteps, and on separate machines one takes ten times as long. So only those can tell: **does a removal from inside a giant show within 5 s beside a million links a second, do windows stay on time beside a hub of 3 million, and where does a window's time go now?**
Twelve eight-core machines are the fewest that have carried that rate, and the same as in [the last table](where-the-time-goes.md).
