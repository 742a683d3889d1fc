# Upkeep kept step with the closes

**Problem.** Merges, checkpoints and images are put off from the last eighth of a window until it is published, and offered again a second later. With one-second windows that is the same moment of the
next window. So a node that had happened to start at such a moment, about one in six, put off its own partitions' upkeep every time. A limit of a minute should have ended that, but any offer at a good moment
reset it, and the standbys make those.

**How we knew.** From reading the code for what could keep a day of short windows from levelling off. In the simulation, nodes that start 60 ms before a window's end had 59 kB of ledgers at the peak of their first minute, and 129 kB in the third.

**Fix.** A window of up to 2 s puts nothing off until it is a second overdue. Upkeep takes about as long as such a window, so it could not keep out of the closes' way in any case. Jitter in the timer would
have worked too, but the timers are aligned on purpose, to save wake-ups.

**Test.** `ShortWindowsTest.journalsAreCompactedThoughHousekeepingKeepsStepWithTheCloses`.
