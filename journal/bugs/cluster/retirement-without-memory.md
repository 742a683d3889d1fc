# A retirement for which the others lacked memory was not refused

**Found by** the tester of the operator's tools (a model), from the code.

**Cause.** Nothing compared the step with the budget. The cluster then refused writes, or the node kept its partitions and stayed `retiring`, until the step was cancelled.

**Fix.** The call scales the budget's need by the share of partitions that each remaining node must be able to hold, and compares that with the smallest of them. Past the limit it is refused,
with both figures. Dead nodes are never refused, since the others have their partitions already.

**Test.** `StepsTest.aRetirementMustLeaveEnoughMemory…`.

**Cost.** It is judged when it is asked for. A cluster that grows before the step begins is protected by the budget alone.
