# Clocks that were wrong at a start closed windows on larger clusters too

**Found by** the tester of recorded runs under faults (a model), and the tester of the fixes to closing.

| How it showed | Cause | Fix | Test in `ClockJumpTest` |
|---|---|---|---|
| Two fast clocks among the first three voters of five closed an hour for good. | The cluster's time was the median of the clocks that were heard. | It is the time that a majority of all voters have reached, which no minority can move ahead. `future` still goes by the median. | `twoFastClocks…` |
| Three voters ran for 30 s with their clocks two days ahead, and all later links were `late`. | Only one or two nodes waited after a long gap. | Larger clusters wait too, for a minute, which keeps their windows within 90 s. | `twoStartsWithAllClocksAhead…` |
| When that wait ended, the windows in it closed at once, however long their senders had been pushed back. Found by reading. | The wait counted as time in which ingest was up. | It counts as an outage. | `theWaitAfterALongGap…` |
| One of three voters had long been ahead, and a second restarted ahead. Windows closed at once. | The wait went by the uptime of most voters, whatever their clocks said. | Only those count whose clocks have reached the new time. | `aSecondClockThatStartsAhead…` |
| On a control record of 0.3.0, a second start with the same wrong clock would see no gap. Found by reading. | The last run was taken from the lease, which the first start had renewed. | It is taken from the saved delays, which that start leaves alone. | `LastedTimeTest`, a class of its own |

Two existing cases expected three nodes to close windows within 30 s of a gap of two days. They now allow that minute.

**Cost.** After a stop of an hour or more, three or more nodes publish a minute later. With two of five voters away, one slow clock delays windows.

**What nothing can tell.** Take a cluster that is started with all its clocks two days ahead, and one that is started two days later with right clocks. Their disks and all readings of their clocks are equal, for as long as
the error lasts. The second must publish, so the first does too. Waiting only gives a clock time to be set. The same holds for a first start, where not even a gap shows, and so no wait could be limited to suspect starts.
A published window cannot be opened again. Gaps of under an hour get no wait, since every restart would pay it.
