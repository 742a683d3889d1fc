# One start with a wrong clock deleted history and closed windows for good

**Found by** the tester of recorded runs under faults (a model). The docs had admitted it.

**How it showed.** A single node ran for 10 s with its clock two days ahead. Afterwards its windows were 410, and every link of the present was `late`.

**Cause.** A node believes the first reading of its clock, and nothing compared the cluster's time with that of its last run.

**Fix.** The control record keeps the time that has lasted. A new coordinator feeds it to a `SteadyClock` as the first reading, so the gap is a jump like any
other. Retention counts from the earlier of that time and the present, so windows that a wrong clock has published never push real ones out, even after the clock is right again. With
fewer than three voters and a gap of an hour or more, no window closes until the new time has lasted.

The lease's own time could not serve: it is written at once, so a second start with the same wrong clock would see no gap. The new clock reads the later of two
times in doubt, or a jump that the nodes had already doubted for five minutes would have had to last ten.

**Tests.** `ClockJumpTest`: two starts with a clock ahead, and how soon windows close after gaps of either size.

**Cost.** One or two nodes that were stopped for an hour publish five minutes later. After any gap, old windows expire up to five minutes later.

**What nothing can tell.** A first start has no last run. Three voters that share one wrong clock, as on one machine, look like a real outage: they close windows at once, and only
deletion waits.
