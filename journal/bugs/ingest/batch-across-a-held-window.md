# The batch that crossed the end of a held window never got in

**Found by** the author of [the fix for later input](later-input-takes-the-budget.md) (a model), who left it open.

**How it showed.** One sender was behind and held its window, while later input filled the budget of memory by the forecast. Its batches for that window got in. The one in which the window ended got a 429 for good,
so the window never closed, and the later input never ran to show what it needed. That takes no links out of order. The Java client would give up after 10 minutes, and a Kafka source never.

**Cause.** Only a batch with nothing for a later window was judged without the later input.

**Fix.** Any batch with a record for the open window is. The coordinator leaves its later records out of that forecast too, so each node counts those, and takes them up to half the open window's room.
They count until their own window is the open one. Starting the count anew at each close would let one record in each batch bring in input for a distant window without end.

**Tests.** `BudgetTest.laterInputDoesNotKeepOutTheBatchesThatEnd…`, and `oneRecordOfTheOpenWindow…` for the bound.

**Cost.** If all the guesses are right, the state can be two and a half times the pages, where it could be twice. A node that restarts forgets its count, and may take that half again.

**Left,** until [a later fix](behind-more-than-fits.md). A record of the held window that lies behind more later input than this still waits for memory. Any bound on accepted input has such a case, since a batch has one verdict and its sender shows the next only after it.
`OpenBugsTest.aHeldWindowWhoseLastRecord…` shows it.
