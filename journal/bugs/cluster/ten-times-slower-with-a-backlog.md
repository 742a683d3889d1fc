# A node that is ten times slower kept a backlog past the simulation's bound

**Found by** the simulation, on seed 169 of `RandomRunTest`, under a first version of [the sifting of ledgers](../ingest/far-link-pins-input.md), whose needless reads changed the timing. That version was never committed. The seed takes another course without them, which hides this failure and does not mend it.

**How it showed.** The run had windows of 0.4 s, the smallest buffers and a cut at every superstep, and was about 40 windows behind when its faults ended. Its lasting fault made the coordinator ten times slower.
Windows then came up to 12 s apart, and the one that the client waited for did not come in 60 s. Nothing was wrong or lost.

**Cause.** The fixed computation takes such a node 40 ms, and a node looked slow only from 50 ms plus five times the typical delay on. So it kept its work, and every superstep went at its pace.
The margin is there for time slices and seeks. It was also applied to the computation's own time, which is so short that a processor had to be about twenty times slower to stand out.

**What was rejected.** A smaller margin would drop healthy nodes on busy machines. Counting the 60 s from the last window would weaken the check.
The quickest of the last six computations by the clock would still blame a one-core node for a busy partition.

**Fix.** A node also reports the least CPU time of its last six computations, to which no wait adds. It looks slow if that is over five times the median of the nodes that report one, and over 15 ms.
The 15 ms allow for processors that lack the fastest instructions for a checksum, and for CPU time that comes in ticks. A node of 0.3.0 reports none, and is judged as before.

**Test.** `SlowNodeTest.aBacklogDoesNotWaitForANodeThatIsTenTimesSlower` has 50 windows waiting when a worker or the coordinator slows down. Without the fix it fails `MAKES_PROGRESS`, and with it the backlog takes 20 to 22 s.
`OutliersTest` has the bounds. Seed 169 could not be replayed, since the code that it failed on is gone.

**Not shown.** No real processor was slowed. On a busy AMD EPYC the computation used 1.8 to 2.3 ms of CPU time in twelve runs, while the clock showed 2.1 to 23 ms, so that one would be found from about eight times slower on.

**Cost.** One number in each report. A node whose processor is over five times slower than most now loses its work, where it used to slow the cluster down.
