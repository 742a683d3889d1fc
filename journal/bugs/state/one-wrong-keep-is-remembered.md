# One mistyped `--keep` deleted windows after it had been taken back

**Found by** the tester of the fixes to storage (a model), from the code, and shown on three real nodes.

**How it showed.** A cluster kept 3,000 windows, and its nodes left the option out. One started once with `--keep 30`, and then without it again. Nothing expired, until
all nodes had started again. From then on the cluster kept the default of 1,440, and the older windows were gone.

**Cause.** [The first fix](keep-left-out-deletes-windows.md) recorded what the last node to start had kept, though the cluster went by the longest. So the 3,000 lived on only in the
memory of the other nodes.

**Fix.** Each voter records what it started with, and a node that leaves an option out follows the longest of those. A voter without a record counts with the cluster's first settings.

**Dropped.** A record for every node. A start of 1,000 nodes would read a million, and those of retired nodes would have to be removed. Voters are few, and never retire.

**Tests.** `SettingsTest.oneNodesWrongRetention…` and `aShorterRetentionIsFollowed…`.

**Cost.** Five small reads at each start. A longer value that only nodes without a vote have is not remembered.
