# Passing a gap of years without skipping an expiry

**Problem.** [Expiries were skipped](../../bugs/closing/expiries-skipped-in-gaps.md) so that a run of empty windows stayed cheap. Both are promised.

| Option | Why not, or why |
|---|---|
| Honour every `wakeAt` | Work that waits for memory asks for each next window, and would hold up a gap for ever. |
| Honour those for a later window than the next | The total is a minimum, so any repair under way hides the expiry behind it. |
| A second total for due windows | Chosen. A new aggregate would keep nodes of two releases from sharing a loop, so the job lends one whose total it did not use. |

**Each due expiry is still too many.** An age of a year with the usual period makes 8,760 after the last link, each a scan with two or three passes. Skipping those whose windows will not be kept was rejected:
such a window can be read while it is the latest, and the result would again depend on the closing.

So the job remembers the times without input. After 64 periods without any, it makes only the expiries in which some link may come of age. That follows from the windows' times alone. A gap then costs at most
64 expiries, and for each rule one more for each period in which the history had input, or a neighbour of one. Leaving out every idle expiry at once would be cheaper, but a cluster that is only briefly quiet should list one in each period, as it is documented to.

One link at time 0, with ages of 90 and 365 days, and `go-live` 57 years later took 14 s on a heavily loaded machine.

**The window that shows an expiry** still differed after that. A backlog with input gave repairs no spare time, so in a backfill with windows of a day, links stayed one to three days longer. On the manual clock a cluster with rules of expiry now
gives each window the spare time that it would have alone, and such a backfill is slower for it. On the wall clock, [only the windows around an expiry](../../bugs/state/expiry-later-while-behind.md) get it. For work that outlasts the spare time, an expiry may show later.

**Short periods.** A tester saw about ten expiries a second after an outage. One node with periods of 1 s and 300 s of links passed a gap of a day in 10.5 s, with 300 expiries. So the time follows the links' periods and not the gap's, as meant.
