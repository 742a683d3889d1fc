# Reading what a backup has used up the longest hold

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** After a restore and `--to-earliest`, one partition had 4 million old records. With `--max-hold 3s` the source gave it up while it read those, and a third of the 100 new links were late.

**Cause.** `Watermark` took that reading for lag, as soon as another partition was through.

**Fix.** On a restored cluster's manual clock, the time does not count while a partition is under way and its last link is before the open window. Up to the backup's place, a partition's commits say that it is under way, so the group's other sources agree.
One that cannot be reached still uses up its hold.

**What was rejected.** Starting at the backup's place would be quicker, but a backup of 0.5.0 has none.

**Tests.** `WatermarkTest.readingWhatABackupHas…`.
