# A former owner stays the standby

**Problem.** After a handover the former owner dropped its copy, and loaded it again as the standby. If the new owner failed meanwhile, lookups of that partition were refused until the failover. A node that has just returned is
a likely one to fail, and [on 50 machines one did](../../bugs/reads/lookups-that-held-all-connections.md). In `LookupsThroughPlansTest`, a pause up to 100 ms after the handover got lookups refused for 2.2 s.

| Option | Verdict |
|---|---|
| Keep the old copy for reading, beside the one that is loaded | It lacks the next window, which comes within a second, and it doubles the memory. |
| Roll any owner's copy back to its last record | It would have to wait for a cancelled pass and for an append whose fate is unknown. Not built. |
| **Keep the copy only if it is at rest** | Chosen (`539bd8ab7`). A handover waits for a moment between two windows anyway. |

At rest means that no pass has begun since the last one was logged, the journal ends with no dropped record, and the very next plan keeps that pass. The state is then what a standby would have. A job's memos are dropped when the copy is next owned,
since they know nothing of the passes in between.

The copy alone would not do. The table of followers still names the new owner, until a report and a fetch later. So a node that finds the owner there takes the owner of the plan before.

**Gain.** In that test no lookup is refused now, and the longest takes 20 ms. The load from the disk is saved too, which I did not time. The two parts were not tried apart.
400 fresh random seeds and 360 runs with resizing passed.

**Limit.** A cluster that is behind for 30 s hands over in the middle of a pass, and then loads the copy again as before. So does a partition's first handover after a restore from a backup.
