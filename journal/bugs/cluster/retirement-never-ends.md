# A node that died in a change of a watchlist kept a retirement from ending

**Found by.** The tester of the core by recorded runs (a model).

**How it showed.** One of six nodes was killed while it changed watchlists. Its retirement then waited for good, and every other step was refused meanwhile. No data was lost.

**Cause.** The node had entered a ledger in the catalog, and had not yet written its header. Such a ledger is never sealed, since its entries might be on disks that are away. So it cannot be moved, and only its owner can delete it. Watchlists were swept only after a successful change, and at most once in 10 minutes on each node.

**Fix.** `WatchlistSweeper` replaces that trigger. Each voter looks every 30 s, and sweeps if a ledger is unused at two looks in a row. The times decide only when a sweep happens. What makes it safe is still the counter in the index, which keeps a paused writer from naming a deleted ledger. To sweep at once on every node during a retirement was rejected, since each sweep makes all changes under way start again.

The only other code that creates ledgers is `OwnedLedgers`, for the partitions' journals with their checkpoints, images, saved loops and verdicts. It already searches after each takeover and every 10 minutes. That was read, and not tested anew.

**Test.** `WatchlistSweeperTest`.

**Cost.** One or two small reads on each voter every 30 s. Such a retirement waits for up to about a minute. A change that takes over 30 s to write its ledger may start again.
