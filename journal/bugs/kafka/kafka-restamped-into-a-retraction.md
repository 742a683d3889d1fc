# After a restore, restamped links fell into a retraction that they had come after

**Found by** the tester of clients and connectors (a model), with a real broker.

**How it showed.** A backup was taken while a retraction was pending. Once that was applied, 20 corrected records came, and were restamped past it. The restored cluster had none of them, and there were no letters.

**Cause.** A late link gets the first open window, which in a restored cluster is in the past, before the retraction's `until`. A corrected link whose own window is open again is not restamped at all, and is removed too.

**Fix.** The source asks a restored cluster for its retractions (`RestoredRetractions`). It looks for the first link that was written `--grace` after an `until`, in a partition that had passed that time or been idle. Those are the rules by which the first cluster's group let that window close.
The batch is cut there, and gets a milestone for that window before it is sent. `Delivery` already gives a milestone's time to all earlier links, so a repeat has the same body, and a later backup knows what it lacks. No format changed.

**What was rejected,** on paper.

| Option | Against it |
|---|---|
| Wait for the window, as changes of tags do | The partition itself holds the windows that it would wait for. |
| Restamp to the record's timestamp | One straggler in a history that was loaded later would take all links behind it to the present. |
| Go by the timestamp alone | Windows wait for a producer that lags, so its wrong links would escape their retraction. |

**Cost.** One call at the start of a source with `--late restamp` on a restored cluster. The records only suggest what the first cluster did. If something else held its window for longer than `--grace`, a link that was written meanwhile and was out of order had been removed, and now counts.

**What is left.** A record whose timestamp is its link's time does not tell when it came, and its verdict is lost with the first cluster. Two histories then have the same backup and the same log, and only one of them had the link. Such a link [now gets a letter](../../decisions/kafka/no-silent-guesses-in-a-restore.md).

**Tests.** `RestoredRetractionsTest`.
