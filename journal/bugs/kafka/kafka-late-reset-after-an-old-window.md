# A late reset went unnoticed if thousands of windows followed the backup's

**Found by** reading. The manual admitted it, and no test showed it.

**How it showed.** On a real node and broker, one link went to each of 3,200 windows, and window 1 was backed up and restored. After a reset to offset 3,100 the source skipped 3,098 links that the backup lacked, and did not stop. With 200 windows it stopped. It was as silent if retention had deleted such links.

**Cause.** The ring of a partition's reach keeps about 3,000 windows. The backup of an older window has `?` for the reach, and `Beginning` then went by the place alone, which is later.

**Fix.** An unknown reach counts as offset 0, as in `Memos.noteUnknownReach`. The source reads the log up to its offset, and stops at the first link with a time past the backup's window.

**The same mistake elsewhere.** With no place at all, as in a backup of 0.5.0, a reset of links was not checked either. It now gets the same search.

**What the plain fix would have broken.**

| Trouble | Mend |
|---|---|
| Retention has cut nearly every topic, so the source would first ask for `--from offsets`, and that also consents to a late reset. | The reset is checked before the deletion, in every branch. |
| With `--from offsets` the search was made, and its result ignored. | It is left out. |

**A wrong guess.** The search runs between two polls, so Kafka takes the partition away if it outlasts `max.poll.interval.ms`. I expected the source to search again for ever, and had it remember its searches. The test of that passed without the memory, since a feed sends its first bookmark before the next poll. The memory is gone, and the test stays.

**Cost.** Such a restore reads the log up to the offset once more, and needs `--from offsets` if Kafka has deleted any record. An old link that was rejected as `future` looks like one that the backup lacks, and stops the source too.

**What is left.** With no place, the source does not ask about deleted records. It cannot tell whether the backup has them, and after a backup of 0.5.0 the consent would also let the first group close windows that the others need.

**Tests.** In `RestoredClusterTest`: `aLateResetIsNoticed…` (two), `soIsADeletion…`, `aLateResetIsNamedBeforeADeletion`, `soItIsIfKafkaHasDeletedThePlaceItself`, `aSearchThatOutlasts…` and `aSourceThatBelievesTheOffsets…`. They put the `?` into the backup, and do not run so many windows.
