# A day of seconds nearly filled a small voter's budget

**Found by** the tester of the later mends (a model), on a real node.

**How it showed.** With windows of 1 s, `--memory 384m` and the default `--keep`, the budget `metadata` levelled off at 86%. That is a lasting warning, and one more total for each window would have had writes refused.

**Cause.** The voters hold each kept window's commit, three times over while they make a snapshot. A commit spelt out its totals' names and its times in full.

**Fix.** A page of 64 commits is stored through zlib, as version 11. Release 0.3.0 refuses that version, so a coordinator packs only once every voter has reported from a later release, or it has read a packed page.
A shorter default for `--keep` was rejected: it would delete windows at an upgrade.

**Tests.** `KeptWindowsMetadataTest`, and `HistoryPagesTest` for the wait for all voters.

**Cost.** Pages from before the upgrade stay as they are until they expire. A day of much shorter windows, or of hundreds of totals, still needs larger voters, and the budget says so.

**What stays open.** An empty node of 0.3.0 is let in as a voter after that, and exits when it becomes the coordinator. The tester of the upgrade (a model) saw that stop writes on three nodes. `EarlierReleaseIT` shows that it is let in. Nothing was built:

- Refusing it needs protocol 5, and an oldest version that rises once all nodes are upgraded and that every node knows before it can read the metadata. Three nodes would still take no writes without it.
- A higher version of the stored settings would stop it at its start. But it would also stop a worker of 0.3.0 that restarts after the voters have been upgraded.
- Unpacking the pages for it makes them over ten times as large, which could run the voters out of heap.
