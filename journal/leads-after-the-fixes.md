# Leads that nobody has followed yet

From the testers of 0.3.0 and of the fixes for 0.4.0 (models). Each is read from the code unless it says "seen". Bugs that have been shown are in the README's known issues.

## Storage and changes of nodes

- The voters' catalog, and the totals of kept windows, are in no budget.

## Closing

- Seen: lags of 31 s and 51 s on overloaded machines, which [seem to be waits that chain](bounds-on-lag-in-tests.md#waits-that-chain).

## Memory and jobs

- Not tried on real nodes after the fixes: saved loops of 0.3.0, and windows of several passes under kills.
