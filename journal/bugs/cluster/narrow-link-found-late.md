# A narrow link was found late, or cost the coordinator its office

**Found by** the simulation, on fresh seeds.

**How it showed.** In 4 of 90 runs, a node on a link of 3 Mbit/s was not yet dealt with after 15 s. In others it was reported twice, by two coordinators.

| Cause | Fix | Test |
|---|---|---|
| The link's queue swings. In a dip the node looked well by a few milliseconds, and lost in three seconds the score that it had earned in three. | A suspect stays one at half the margin. That ends once it is found slow, or a distant node would never return. | `OutliersTest.aDip…` |
| With the metadata's leader on that link, the coordinator's writes crossed it twice more than the leader's own. So the slow node itself took over. | A coordinator that answers pings also gets twice the time that the voter's own reads take. | `SuccessionTest.aSlowStore…` |

With the first form of these, 3 of 120 runs still failed: after a deep dip the node was found only after 12 or 13 s, when its queue held seconds of traffic. Then the second fix came to go by the
longest read, and probes [grew to a full packet](large-packets-lost.md), and none of 230 runs failed. I did not find out which of the two did it, or whether the seeds only moved.

**Cost.** After a slow read of the metadata, a coordinator that is alive but cannot write is replaced later.
