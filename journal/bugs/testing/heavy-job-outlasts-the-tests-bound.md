# A test gave a job more work than its bound allowed

**Found by** the simulation on fresh seeds. `SlowNodeTest.aNodeIsKeptWhenOnlyItsShareOfTheJobIsHeavy` failed in 4 of 101 rounds, since a window took over 60 s.

**Cause.** The test was wrong. It slows one node's share of the job 2,000 times, and one simulated step in 200 is drawn to take up to 20 ms, which so becomes 40 s. A few of those in one window pass 60 s. The only way to be quicker is to
drop the node, which is what the test forbids.

**Fix.** The job, the seeds and the 60 s are as before, but the time in which the heavy node is in such a step does not count. On a seed without one, the bound is the same.

**Test.** The new one passed 201 rounds, among them the four.

**Cost.** None. The system is unchanged.
