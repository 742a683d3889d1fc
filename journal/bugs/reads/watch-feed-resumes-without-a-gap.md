# A Java feed resumed on a restored cluster with no gap

**Found by** the second tester of clients, on 0.5.0.

**How it showed.** A program stored position 3, and the cluster was restored from window 0. Its next feed passed over the new windows 1 and 2. `windlass watch --from` did the same.

**Cause.** The feed sent `?window=`, which a node takes for a first start. Sending a plain `Last-Event-ID` would not have done: a client that has made any other call names the new cluster in its header, and is then believed.

**Fix.** The feed sends the id `WINDOW@`, a stamp of no known cluster, until a node has judged it. Nodes doubt it whatever the header says.

**Cost.** Every feed that starts at a number on a restored cluster begins with a gap, even if the number is from that cluster. Nodes of 0.5.0 give that gap on any cluster, so clients are upgraded after the nodes.

**Tests.** `ResumedFeedTest.aStoredPositionIsInDoubt…` and `ResumedStreamsTest.anIdOfAnUnknownCluster…`.
