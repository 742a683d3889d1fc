# An export asked about lone accounts one at a time

**Found by** the tester of the operator's tools (a model).

**How it showed.** 100,000 accounts that had each lost four links took 93 s, and 2 million failed after ten minutes.

**Cause.** A page read four entries of each account. If all were removed, or one pointed to another partition, the account got a round trip of its own.

**Fix.** `LoneAccounts` keeps a stack of probes. Each round trip runs thousands, reads at most 32,768 entries, and returns the probes that must follow, with twice the limit. So the work follows the number of entries.

**Test.** `ExportTest.accountsThatHaveLostManyLinks…` counts the round trips.

**Cost.** A page of accounts takes up to three round trips where it took one.
