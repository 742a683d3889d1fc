# What a new cluster refused before its voters had met was late

**Found by** the author of [the rule for absent nodes](late-at-long-silent-node.md), who left it as a limit.

**How it showed.** The first of three nodes answered 503 for some seconds, until the others were started. The retried link was `late`.

**Cause.** A new cluster kept windows open from when its oldest engine had started, and an engine starts only once the voters have a quorum. The simulation starts both at once, and so could not show it.
The first three reports also settled the matter for good, although a node that had been refusing for longer might report next.

**Fix.** A node counts its uptime from before it waits for the voters. Until the first plan nothing rests on the watermark, so each new report may move it either way.

**Tests.** `NewClusterIT.whatItRefusesBeforeMostVotersHaveMetIsNotLate`, and `ClockJumpTest.aNewClusterGoesByTheClocksOfAllThatJoinIt`.

**Cost.** None. Refusals by a process that was stopped again before the first plan are still unknown.
