# A coordinator that stuttered after other faults was not found slow for minutes

**Found by** a random run of the simulation, seed 80 with writers, after an added read at each start had shifted its timing.

**How it showed.** After 25 s of cuts and pauses, the coordinator ran for only 100 ms in every 800. A silent writer never lapsed, since a paused coordinator counts no silence, and no window came in 60 s.

**Cause.** A node is slow compared with the worst that a typical node has lately shown. Watchers forget the silence of a node that is called down, but without a coordinator nobody is. So the unanswered probes of the outage raised that bar.
It sinks by 2% in each round, and this coordinator made a third of the rounds.

**What failed.** The last refusal named a cut, so I first looked for a batch that hung. That refusal was a minute old. Next I let the bar sink for the missed rounds too. The node was then found after 58 s, which was still too late, and I took that back.

**Fix.** A node keeps no times of its peers while it is out of contact with a coordinator. In that run the node is now found after 12 s.

**Test.** `StutteringCoordinatorTest`.

**Cost.** None that I know of.

## Again, after partial cuts

Seed 60552 with writers showed the same stall. Its cuts had left the nodes in contact, so their probes raised the bar. That now also sinks for the rounds that a coordinator misses, unless other nodes stall too.
The seed passes. `itMakesWayAlsoJustAfterAllNodesWereSlow` failed on three seeds of four before.

Seed 60047 was the simulation's own mistake. The end of a writer was refused as overtaken just after a change of coordinator. That is a 503, which real clients repeat, but the simulated one took it for final.
