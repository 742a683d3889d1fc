# Three slow seeds, and a test that went by luck

The seeds 27661, 31006 and 39380 had missed the simulation's 60 s for progress. All three passed on later code, which draws other runs from them. So they had to be understood from their descriptions.

**31006: pauses grew although no failure came twice.** Six nodes had damaged scratch space, and each attempt met one. The pause between attempts doubled up to 10 s, as it should for a job that keeps failing.
A scenario with seven such nodes took 35.7 s. Now a node's first trouble since the last commit starts the pauses afresh, and it takes under 7 s (`08aa89daa`).

**27661 and 39380 were backlogs.** [Batches that ended at one window](../../decisions/loop/a-backlog-in-one-loop.md) may explain the first, but we could not confirm that. The second has passes of one record, and would still be slow.
The slow run of `TaggedRunTest` did not come back in 141 seeds before the change, or in 79 others after it. Of 668 further runs of the four components workloads, two were too slow, and none was wrong.
Both had passes of 128 bytes and saved the loop at every superstep, on the wall clock with short windows. A window that needs several passes shares no loop.

**`StandbyTest` failed on four seeds of eight.** It bounds what a start of all nodes reads from the journals. Owners read 0 to 69 kB and standbys 72 to 105, where the bound is about 156. That depended on where the images were in their cycle,
and all partitions go through it in step. We first let a calm owner's image fall behind half as far, which changed nothing. Now every image catches up once its journal has rested for twice its longest pause (`954588ae5`), and all eight pass.
That costs one more image when input stops, as it mostly does before an upgrade.
