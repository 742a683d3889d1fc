# A reset counted old Kafka records twice

**Found by** the author of [the fix for resets](kafka-reset-counts-twice.md) (a model), as what that fix left.

**How it showed.** Release 0.3.0 sent 100 links, and this release took over. After a reset to offset 0 the window had 250 links for 150, and the source only logged the reset. Records over 16 leader epochs back counted twice too, and so did an epoch whose first record compaction had removed. In closed windows they got letters as `late`.

**Cause.** A record that was not on the list of judged ranges was taken for new. The list has room for 16 epochs, and 0.3.0 kept none.

**Fix.** The list now has a third answer, "unknown", and needs it seldom.

- A range that leaves the list is folded into one range and one offset. That is exact for any number of epochs, since two logs that share a record are the same up to it. The source checks that the log has that record whenever it opens the partition. Without the check, unread records that an old leader brings back would be skipped.
- Where that fails, the commit keeps an offset before which nothing is known: after a skipped stretch, in another log, after compaction has removed both of an epoch's marked records, and where 0.3.0 left off. A reset to before it stops the source, with the offset to go on from. Another `--group` is the way to have the records judged anyway.
- The offset of 0.3.0 goes to the cluster under a key of its own when the old commit is first read. A quiet partition may otherwise be reset before any batch has brought a memo.

**What was rejected.** Taking all that is old for counted skips the history before `--from latest` in silence. Pages of old ranges in the cluster would need a write that a full cluster may refuse. Storing the offset of 0.3.0 as a turn among the batches' keys made a crash just after it look like a reset, which drops the old commit's unfinished batches.

**Tests.** In `ForgetfulGroupTest`, `linksCountOnceAfterAResetOverManyLeaderEpochs` and the two on the last release. `ChangedLogTest.aResetIntoAnEpoch…`, and three in `JudgedTest`. The first fails if ranges are not folded, and both tests of compaction fail if only an epoch's first record is compared. The test that was marked as a known bug wanted the source to go on over the links of 0.3.0, which it could only do by guessing. Its successor wants the stop and the same links.

**Cost.** Up to 60 bytes of a commit, and one more call for a partition that has had no batch. A reset that 0.3.0 obeyed may now stop the source.

**What that left.** A reset before a later release has seen the group erases the only trace of 0.3.0, so it cannot be told from a new group whose offsets a tool has set.

| Option | Outcome |
|---|---|
| Stop at every offset that a tool has set for an unknown partition | It also stops the documented resets for a new or a restored cluster. |
| Look for the dead-letter topic | Every group that was ever read has one. |
| **Stop only if the cluster is old enough to have been fed by 0.3.0** | `--from offsets` is the operator's answer. |

No cluster recorded the release that created it. From 0.5.0 on its id is a UUID of version 8 in place of 4, which every status already carries. Not covered is a source of 0.3.0 that is run against
a cluster which 0.5.0 has created or 0.4.0 has restored.
