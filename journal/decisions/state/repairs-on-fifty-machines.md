# Repairs on fifty machines

**Problem.** On [fifty loaded machines](repairs-beside-the-windows.md#on-fifty-machines), small removals took 16 s to minutes, a hub of 3 million over 200 s, and windows once fell 131 s behind. One machine takes 2.6 s.

## The question for many machines

One machine shows how many supersteps and messages a repair takes. It cannot show what a nearly empty superstep costs among fifty busy machines, and so how much spare time a pass should give to repairs. Nor does it hold the hub's graph.
The cluster is that of the earlier runs, since the cost of a barrier grows with its members.

The second question is what scouting, the spare time and waiting handovers gain there, in the earlier runs' phases and faults.
On the same hosts, the old code then shows what is due to the hosts, and a last run whether the races of that graph still outgrow the heap.
