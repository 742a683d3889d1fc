# Staying fresh when some machines are slow

## The question for many machines

0.7.0 showed links after 2 s on twelve machines, and after 14 to 20 s on [twenty-four](../testing/the-whole-target-on-twelve-machines.md#twice-the-machines). Stopping nodes by signals on one machine imitates a busy host, but not the round trips of a real network, and 32 cores cannot carry the target's rates.
So only machines can tell: **where does a window's time go on twenty-four of them with today's code, and do the changes that gain on one machine make twenty-four no worse than twelve?** The first half needs 24 machines, and the second needs both sizes, with the old and the new build in turn.

## A second question

On twenty-four quiet machines, a superstep with fifty messages took 25 to 50 ms under load, and 6 ms without, although the cores were 63% idle. One machine shows nothing of the kind. **Which part of the load does that, and through what?** That takes the same 24 machines, with a smaller graph.

It was the lookups' packets. So a third question follows for the same machines: **how far apart should a node's questions be where the network is slow, and what does that cost the lookups?** A trial build changes the gap every 15 s, so that all gaps meet the same hosts.

That gap was chosen on quiet hosts. On busy ones a light superstep still took 16 to 23 ms, at both sizes. **Would a gap that follows the answers' own time do better there?** The trial is repeated on twelve and on 24 machines.

The last runs put the old and the new build on the same machines in turn, at both sizes. Beside them, thirteen machines hold 104 small nodes, which one machine cannot give a graph of any size: **has the brief's case become worse, and how long does a one-minute window now wait beside a hub's removal?**
