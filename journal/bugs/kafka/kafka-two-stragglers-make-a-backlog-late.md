# Two stragglers made a backlog late

**Found by** the tester of [the fix for fast clocks](kafka-few-links-behind-a-fast-clock.md) (a model), which had caused it.

**How it showed.** Two links from a quiet period lay behind 4 million others. With `--max-hold 4s`, over 120,000 links that were in order got letters as `late`. Release 0.5.0 rejected only the two.

**Cause.** The two held their window, and `Watermark` counted the way to them as lag. It then gave up the whole partition.

**Fix.** That way does not count. It has an end, since a check has read those links. A partition that cannot be reached, or that waits for its dead letters, still uses up its hold.

**Tests.** `WatermarkTest.norDoesTheWayToLinks…`.
