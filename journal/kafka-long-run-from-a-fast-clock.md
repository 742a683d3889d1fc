# A long run from a fast clock closes windows early (open)

**Found** as what was left of [the pair from a fast clock](kafka-history-fast-pair.md).

**How it shows.** In a topic's history, 8,000 links in a row are ahead of their neighbours, and so are their records' timestamps. The windows up to them close, and the links behind them are `late`.

**Cause.** The source takes such a run for a quiet period, after which time has moved on.

**Why it is not fixed.** Up to the end of the run, the two logs are the same. So a source that closes a window after any number of links is beaten by a longer run, and a larger number only moves the fault. One that first reads each partition to its end cannot tell the run from the opposite fault, a late run of old links, for which it would keep all windows of the history open and fill the cluster. No such source was built. The records hold no third clock, unless the topic has `LogAppendTime`, and then the run closes nothing.

**Test.** `OpenKafkaBugsTest.aLongRun…`, which is marked as expected to fail.
