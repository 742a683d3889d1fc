# Rejected records of a partition's last batch got no letters

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** With the dead-letter topic down, Kafka deleted 200 rejected records, and a second source joined. The group's offset passed them, and none had a letter.

**Cause.** A verdict was stored only by the next batch or at SIGTERM. The successor could not repeat the batch, called it `unconfirmed`, and wrote no letters for removed records of that kind.

**Fix.** An empty turn stores a verdict at once if it has rejections and no batch follows, and any other after a second. If a crash comes in between, removed records get empty letters as `unconfirmed`. If the batch can be repeated without them, they had nothing for the cluster, and get theirs as `invalid`.

**Cost.** One more call for a batch that no other follows. In a batch that has lost records, the offsets of transactions' markers get empty letters too, since nothing tells them apart.

**Tests.** `HandoverTest.theLastBatchsRejectionsOutlastItsRecords`, and `ChangedLogTest.whatCompactionLeftOfAnUnfinishedBatchIsNamed`, which now also wants the empty letters.
