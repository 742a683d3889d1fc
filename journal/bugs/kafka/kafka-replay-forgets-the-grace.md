# After a restore, links that the first cluster had accepted were late

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** The cluster had a grace of 30 s, and the source of 5 s. 30 links were 20 s old, and were accepted. When the topic was read again after a restore, 27 of them were late. With default graces, so were all 30 that a producer had kept back while a broker restarted.

**Cause.** A replay closes windows by the source's grace alone. The first time, the cluster's grace, a lagging partition or a broker's failure may have kept them open for longer.

**Fix.** On a restored cluster, a partition's time needs a look ahead even without a leap, until such a look has come to the log's end. Every link that it finds holds its window, unless it is more than `--max-hold` and five minutes behind the others (`Sequel`).

**What was rejected.** Using the cluster's grace covers one cause of three. A grace as long as the longest hold would leave the last minutes of a replay unpublished, and keep that many windows open where no link needs it.

**Cost.** A restored cluster's backlog is read up to three times. A link that was late the first time may now count.

**What is left.** A first cluster whose grace was longer than that bound. Give the source the same `--grace` then.

**Tests.** `RestoredClusterTest.aReplayWaitsForALink…`.
