# The wait for producers ended over unread records

**Found by** the tester of clients (a model).

**How it showed.** After a change of leader, one producer went on at once, and another sent its links 18 s later. The source was paused across the end of the 30 s. It woke, let the window close, and then read those links as `late`.

**Cause.** The wait ended by the clock alone, and the partition then took the time that the quick producer's links had shown.

**Fix.** The first look after the 30 s notes where the partition ends, and the wait goes on until it is read so far. The commit says so until then, for a source that starts meanwhile. That alone would bring back [the deadlock after a change of leader](kafka-recovery-deadlock.md), since 30 s of later links would have to fit before the window closes. So if those get no verdict, a [scout](kafka-grace-does-not-fit.md) reads up to that end, and lets the windows close that it finds no link for.

**Tests.** `WatermarkTest.theWaitForProducersDoesNotEnd…` and `aSourceThatStartsAfterThatWait…`.

**Cost.** After a broker's failure a window closes later by the source's lag, up to `--max-hold`. A kept-back link behind more later links than fit in memory now waits for more memory, where it was late.
