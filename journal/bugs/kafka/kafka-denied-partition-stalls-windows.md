# A partition whose records were all rejected held every window

**Found by** the tester of clients (a model). An earlier one had suspected it for the manual clock.

**How it showed.** A partition had only the links of a hub, and the hub was denied. A window was still open 91 s after its end. Invalid records and late links did the same.

**Cause.** Rejected records show no time that helps, and a partition counted as quiet only when a look found nothing unread. A busy one never looks so.

**Fix.** The commit counts a partition's accepted links. If everything that Kafka had at some moment has been read, and that count has not changed, the partition was quiet at that moment. On a live topic it follows the clock up to there. On the manual clock, after `--idle-after`, it lets those windows close that the others had passed at that moment. To call it idle outright would have closed windows for valid links that came after the moment. In a backfill late links still count, as they did: their producer may be about to reach the open windows, and waiting costs only time.

**Tests.** `WatermarkTest.aTrickleOfRecords…`, `aTrickleOfLinks…` and `onTheWallClockATrickle…`.

**Cost.** None known.
