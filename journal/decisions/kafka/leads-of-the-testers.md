# What became of the Kafka testers' leads

The testers of 0.5.0 and of its fixes (models) had read these, and not run them.

| Lead | Outcome |
|---|---|
| A takeover asks for 32 keys on the thread that polls. Each rebalance revokes all partitions. After a reset, partitions wait for one that has not committed. | All true by reading, and they cost only time. Left, since [the runs under constant faults](sources-under-constant-faults.md) pass. |
| A proxy that accepts and closes one broker's connections ends all feeds again and again. | Run once with two real brokers, and not shown. The other broker's partition went on for the whole minute, at about 0.2 s for each 1,000 records, as before. |
| The progress topic may have retention. | [Fixed](../../bugs/kafka/sink-progress-lost-to-retention.md), and [again](../../bugs/kafka/sink-refuses-unlimited-retention.md). |
| A second reset on a compacted topic applies changes again. | [Fixed](../../bugs/kafka/kafka-compacted-reset-counts-twice.md). |
| Letters do not fit a topic whose messages are smaller than a producer's batch. | The second tester ran it: 3,000 letters fitted a limit of 2,000 bytes. |
| A parser that gives no links, or throws something else, stops a source for good. | The first is now `invalid` (`ContentsTest.aRecordInWhichItsParserFindsNoLink…`). The second is a bug of the parser, and the stop loses nothing. |
| A truncation forgets owed letters. | [Fixed](../../bugs/kafka/kafka-truncation-forgets-owed-letters.md). |
| Removed invalid records of a repeated batch lose their letters, and their pages may be refused for ever. | `LastBatch.withRemoved` gives them letters. A page has an empty body, so it cannot get a 422. |
| Deletions in change feeds leave or give the tag. | Fixed [three](../../bugs/kafka/change-feed-cannot-untag.md) [times](../../bugs/kafka/removal-gives-the-tag.md) [over](../../bugs/kafka/kafka-null-after-keeps-the-tag.md). |
| A letter loses its timestamp and headers. | [Fixed](../../bugs/kafka/kafka-letter-loses-its-timestamp.md). |
| A sink with a wrong `--url` stops the right one. | [Fixed](../../bugs/kafka/sink-with-wrong-url-stops-the-right-one.md). |
| Of two sinks that start during an outage of Kafka, the earlier may win. | [Fixed](../../bugs/kafka/sink-that-started-first-goes-on.md). |
| Tags apply again with a backup of 0.5.0 and expired offsets. | [Fixed](../../bugs/kafka/kafka-tags-of-0.5.0-pass-for-new.md). |
| A `partial` letter that is tried again counts twice. | [Fixed](../../bugs/kafka/kafka-partial-letter-counts-twice.md). |
| Links that are sent again after a restore are `denied` by a later deny-list. | True by reading, and left. The first verdict went by when the link arrived, which neither the record nor the backup has. Going by the link's time would let in a denied hub's backlog, and join strangers' rings. Such links get letters. |
| After a restore, replayed tags show in windows from before they were written. | Shown by a later tester, and [fixed](../../bugs/kafka/kafka-tags-dated-back-after-restore.md). |
