# A full cluster kept out what would have made room

**Found by** the tester of limits (a model).

**How it showed.** A named writer retried a refused batch, and so held its window. No later window closed, so no link expired, and the batch was refused for ever. A full cluster also refused retractions.

**Cause.** Windows stop waiting for plain senders if publishing may make room, but never for a writer, whose links must not be late. Retractions needed the same allowance as links.

**Fix.** Once a writer's window is 10 s overdue in a shortage, and links have begun to come of age, that window's batches may fill the pages to 150% instead of 90%. Retractions need no allowance of memory.

**Tests.** `BudgetTest.aWriterThatHoldsTheWindows…`, `aWriterOverdrawsNothing…` and `aClusterWhoseMemoryIsFullTakesARetraction`.

**Cost.** Such a cluster runs from scratch files, and may not survive the loss of a node, until its links have expired. A backlog beyond the overdraft [still waits](../../decisions/state/room-that-comes-back.md#what-is-left).
