# A node that is ten times slower can keep a backlog past the simulation's bound

**Found by** the simulation, on seed 169 of `RandomRunTest`, under a first version of [the sifting of ledgers](far-link-pins-input.md), whose needless reads changed the timing. That version was never committed. The seed takes another course without them, which hides this failure and does not mend it.

**How it showed.** The run had windows of 0.4 s, the smallest buffers and a cut at every superstep, and was about 40 windows behind when its faults ended. Its lasting fault made the coordinator ten times slower.
Windows then came up to 12 s apart, and the one that the client waited for did not come in 60 s. Nothing was wrong or lost.

**Cause.** The fixed computation takes such a node 40 ms, and a node looks slow only from 50 ms on. So it keeps its work, as it is meant to.

**Not fixed.** A smaller margin would drop healthy nodes on busy machines. Counting the 60 s from the last window would weaken the check. A change of timing can bring this onto one of the seeds that every build runs.
