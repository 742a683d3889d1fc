# The status hid the disk that expiry reserves

**Found by** the tester of limits (a model).

**How it showed.** With `--expire`, the status showed 7% of the disk's budget, and the next batch was refused.

**Cause.** The figure that is shown outside a shortage was worked out apart from the one that refuses, and without the reserve.

**Fix.** It includes the reserve. The last figures before the refusal are now 92%, 95% and 98%.

**Test.** `BudgetTest.theStatusWarnsOfTheDiskThatExpiryHasReserved`.

**Cost.** None.
