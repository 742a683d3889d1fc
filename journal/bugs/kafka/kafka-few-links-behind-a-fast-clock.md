# A few links behind a long run from a fast clock were late

**Found by** the model that wrote [the fix for long runs](kafka-long-run-from-a-fast-clock.md).

**How it showed.** 20 links behind a run of 232,000 found their window closed. So did fewer than 1,000 behind any run at a partition's start.

**Cause.** The check of a leap asked for more earlier links the further away they were, and beyond 100,000 offsets it read only samples. It could not tell them from stragglers.

**Fix.** It can. Stragglers come from times that had traffic, and a true quiet period has none. So two links in a row *inside the span that was leapt* are proof at any distance.
They also have a last place: once the fast clock has gone on by as much as it leapt, the right clocks have left that span. The check reads exactly that far, so a history with many quiet periods is not read again to its end for each.

A partition's first time has no leap of known length. There two links in a row are now proof within 100,000 offsets, or at the log's end.

**Cost.** After a quiet period of an hour, a backlog's next hour is read twice, and windows wait for that. If two links do lie in the quiet period, the cluster needs room for all that come before them.

**A run at a partition's start** still hid a few links in its middle. Its leap is now taken to be the distance to the first open window, up to an hour, and the check reads that far (`FastClockTest.aFewLinksInside…`).
On busy cores, a backlog of 6 million links over eight minutes then took 14.5 and 16.7 s in place of 12.8 and 12.1. Its first window closed after 8.6 and 10.8 s in place of 6.3 and 6.5.

**What is left.** Such links after the run's first hour (`OpenKafkaBugsTest.aFewLinksPastTheFirstHour…`). Up to those links the log is the same as any history. So every look that ends before the log does has such a case, and one that does not would close no window until a year of history is read.
A clock that has led for longer than its lead, with no other producer in the partition, leaves no empty span either. When it is set right, the links are out of order like any others.

**Tests.** `FastClockTest.aFewLinksBehindAVeryLongRun…` and the three after it.
