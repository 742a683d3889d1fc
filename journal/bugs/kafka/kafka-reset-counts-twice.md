# Links counted twice after a Kafka group's offsets were reset or lost

**Found** in the docs' own limits, by the model that listed the known bugs.

**How it showed.** After a reset, links of open windows counted twice in `links`, and counted links of closed ones got letters as `late`. When all sources had been down for over an hour, the counted links of an unfinished batch got letters as `unconfirmed`. The docs also admitted a double count there, but only the tests' model of the cluster had it: a real one keeps a key until its windows are published.

**Cause.** Only Kafka's commit knew which records had been sent, and under which random keys. The keys then expired.

**Fix.** A partition's batches take turns at 32 [keys that last](../ingest/keys-forgotten-too-soon.md), and each carries the commit as its memo. So the cluster logs a batch and the knowledge of it in one record. The commit now lists which offsets of which leader epochs have had a verdict. A source that takes a partition reads the 32 turns. If one is later than the commit's, it takes the list from that memo, and repeats the memo's batches that had arrived, to hear which records were rejected. It then reads from the operator's offset, and sends only what is not on the list.

The same memo shows when retention has deleted records after the offsets expired, which the source now reports. Records that a deposed leader took with it, that compaction removed, or that went with a deleted topic before any source saw them leave no trace in Kafka or the cluster, so nothing can report those.

**What was rejected.** Keys made from offsets: a reset lands in the middle of a batch, and nothing tells where that began. One high-water mark: a reset is also how one loads the history before `--from latest`, or rereads records after wrong field options, and both would have been skipped. Finishing the old batches with their letters: a reset is the way past a record whose letter Kafka refuses.

**Tests.** `ForgetfulGroupTest`, `JudgedTest`, `BookmarkTest.noLaterBatchTakesTheKey…`. `ChangedLogTest.anOffsetThatAToolMoved…` used to assert the double count.

**Cost.** 32 small calls for each partition that a source takes, and a memo of some 200 bytes with each batch. A commit has 4 KiB, so it lists 16 epochs ([older ones](kafka-reset-over-old-records.md) came later) and the 16 longest runs of rejected records. Other rejected records keep their verdict when they are read again, where 0.3.0 judged them anew. The source no longer leaves an hour of keys in the cluster.
