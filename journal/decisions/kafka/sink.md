# Writing changes to Kafka

**Problem.** Each window's changes must reach a topic once and in order, through crashes of the sink, the nodes and the brokers.

**Progress** is a record in a compacted topic, committed in the same transaction as the changes. A group's offsets would expire after a week, and the cluster cannot take part in Kafka's transaction.
After any failure the sink closes its producer and starts as a new one would. So it needs no rule for a commit that timed out: the next producer settles that, and the stored progress tells how.

**One transaction for each window.** Splitting a large window would need its rows in a fixed order, which the export does not have. A broker allows 15 minutes, which for 50 million changes takes
56,000 a second. The export is not spooled to disk first, so a node that fails part way costs the whole window again. Where nodes fail more often than a window takes to write, that would never end,
and a spool is the remedy.

**Empty windows.** On the manual clock, the first link of 2023 comes behind 28 million of them. Every change adds an account or joins two components, so equal totals prove that nothing lies between,
and a binary search finds the next window with changes. The totals are stored with the progress, so windows that expired while the sink was down stop it only if they had changes.
A split and a merge would cancel out, so the number of retractions so far is a third total.

**Checked** with real nodes and a real broker: ten windows of 100,000 changes, with the sink killed in eight, paused in one, and the broker killed in one. The topic equalled the cluster's exports.

**Speed,** from the start of the sink's process, one run each, with every record checked:

| Changes | Where | A second |
|---|---|---|
| 9.4 million in 8 windows (`windlass bench kafka --sink`) | three nodes, 32 cores | 721,000 |
| 50 million in one window, with `compression.type=lz4` and a heap of 200 MB | one node, four busy cores | 808,000 |

An earlier run gave 478,000. Nothing was done for speed in between, so the difference is not a gain.
