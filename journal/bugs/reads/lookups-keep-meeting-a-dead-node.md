# Lookups kept waiting for a dead node that their own node knew of

**Found by** the simulation on fresh seeds. In `ReadsThroughFaultsTest`, one seed in a thousand had a read of 254 ms, where the bound is 250.

**Cause.** That read makes several single lookups in a row. Each passes from node to node without answers, so the nodes on its way never notice a silent one. They kept sending rows to it until the coordinator gave it up,
and each such lookup cost 40 ms more.

**Fix.** A lookup carries up to eight nodes that have not answered its origin. It goes back instead of to one of them, and the origin asks the standby.

**Dropped.** Making every lookup by calls while any node is late. That would add load just when nodes are late from load.

**Test.** `ReadsThroughFaultsTest.onlyANodesFirstLookups…` failed in 14 of 20 rounds before, and in none of 60 after. The seed that first showed it no longer takes the same course. It was not run on real processes.

**Cost.** One more field, which is empty in a healthy cluster. A node of 0.3.0 on the way passes over it.
