# Nothing warned that a rebuild would not fit

**Found by** the run on fifty machines, where one waited for good.

**Cause.** With integer ids, a first rebuild needs the budget of memory to be under 64% full. The budgets warned from 75%.

**Fix.** The coordinator's status carries the room that it gives each partition, and the latest totals. The service compares that with a rebuild's need, and a quarter more. A first version read the totals from the window, which could have made the status wait during a failure.
At first the log and the shipped alerts still started at 75%. The voters now log the warning too (`WorkWithoutRoom`), and report it in a metric with an alert.

**What is left.** This is a warning, since [keeping the room](piled-up-retractions-waited-for-good.md) costs too much. It counts the memory that an earlier rebuild has already taken.

**Test.** `RepairProgressTest.aHubThatIsTooLarge…` shows the wait, and the warning is in `RetractingTest.theStatusWarnsBefore…`.
