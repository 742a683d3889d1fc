# A thousand nodes again

## The question for many machines

Release 0.4.0 was exact on 1,000 nodes, but idled at 49 cores, waited 8 to 25 s for retries after each fault, and took 44 s to start. Since then came named writers, zones, smaller reports, fewer timers and a cheaper start. All of that has run
only on 20 processes, on 50 machines, or in the simulation, which has neither ZooKeeper nor a compiler. One machine has the memory for about a hundred nodes, and cannot time them.

**Does the brief still hold on 1,000 nodes, and what has become of each of those figures?** A second question needs the same voters and 6,000 journals: does a start gain from taking over a node's journals together?

The smallest cluster for that is the earlier one: 16 nodes on each of 63 eight-core machines, and five voters of four cores.
