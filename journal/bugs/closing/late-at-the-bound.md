# Queued links were late at the bound after an outage

**Found by** the outside check of 0.5.0, with 669 late batches after a kill of all nodes. The reader of the documents (a model) found that the bound had been tightened twice, and a tester showed that
repeats held windows for 46 to 48 s where the manual said 40.

**Cause.** We worked this out from the check's figures and the code, and did not repeat that run. Each window got 85 s of working ingest from its end. So all that ended during the outage reached the bound 85 s after the restart, which fits the 120 s
at which some closed. But the nodes counted as working while they ran a large pass again on saturated cores, and the queue had gained little by then.

**Fix.** A queue that is seen gets [all the time that the cluster owes it](../../decisions/closing/the-link-wins.md). Repeats get the whole bound again, and every long outage puts it off.

**Tests.** `BeyondTheBoundTest.pushBackAfterAnOutage…` has the check's case in small, and three others there failed too. Three older tests demanded the shorter waits, and now demand the longer ones as exactly.
