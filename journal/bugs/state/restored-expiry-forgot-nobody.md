# A restored expiry forgot nobody

**Problem.** With `--forget-unlinked`, a link that a request names in the expiry's own window [must not make its accounts forgotten](../../decisions/state/forgetting-accounts.md#the-rule). If that request also has `seen`, both write tombstones with one time and lane.
The scan therefore waited for the names, and took every tombstone that it then found for theirs. But a backup's runs may have been merged with later ones, and so hold the scan's own tombstones. The restored scan took those for the names' too.

**How it showed.** It was first read from the code, as needing a backup from the middle of the scan. `BackupTest.anExpiryForgetsItsAccounts…` showed that it needs less: any backup of a window from the expiry's own until the scan's end, once merges have run.
The restored cluster had 10 accounts where 2 should be left. No link or ring was wrong.

Later tombstones in a backup had [misled the marking before](../../decisions/state/taking-links-back.md#what-went-wrong). The rule is that a job may conclude nothing from the mere presence of a tombstone whose fence still stands.

| Option, weighed on paper | Why not |
|---|---|
| A backup leaves out the tombstones of standing fences | The tables say that their work is done, so the job would have to notice the restore and begin again. |
| Each tombstone has the window in which it was written, and a backup leaves out later ones | It mends the whole kind, but costs bytes in every tombstone, and one that is written twice no longer folds. No other reader depends on it. |
| The names note their links in a table | A hub would take 300 MB, and a table never shrinks. |
| The scan asks the other end's owner whether that was named | A further exchange and a table, for one corner. |
| **The names' tombstones have a bit, and the scan sees only those** | Chosen. It takes no memory, since a tombstone's end had spare values. |

The scan now never sees its own tombstones, as in all other windows. So the rule went by which the first owner to find a link spoke for both ends.
