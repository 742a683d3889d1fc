# A single node that stuttered accepted every link and published nothing

**Found by.** The tester of recorded runs under faults (a model). The simulation had shown it twice, with no cause recorded.

**How it showed.** Paused for 0.7 s in every 0.8 s, a node on the wall clock fell behind by a second each second.

**Cause.** When the coordinator's own report was late, all the time since its previous report was booked as an outage. It reported once in each run, so the outages touched, and no window aged.

**Fix.** The outage begins when the coordinator last found itself present, so the time in which it ran counts towards the grace.

**A second cause, in the simulation only.** One seed of the new test still failed, with the coordinator in one write for 55 s. The simulated metadata store began a new election each time that it was asked during a pause, even with a single voter, and so could stay without a leader for as long as the stutter lasted. A lone voter that is only paused now keeps its office.

**Test.** `StarvationTest.aSingleNodeThatStuttersCountsTheTimeInWhichItRunsAndPublishes`.

**Cost.** None. Such a node needs about ten times its grace to close a window, since only the time in which it runs counts.
