# Background work held windows that had closed

**Found by** a model, in a run of 0.7.0 at the brief's full size.

**How it showed.** Beside a large removal and with no fault, one-minute windows were published 21 and 29 s after their close. A window that has waited 85 s for its senders has only 5 s left of the promised 90.

**Cause.** The report guessed that the grant went by a number of supersteps. It did go by time, but by too much of it. The 75 spare supersteps were a quarter of the window, 15 s, a rule made for windows of a second.
And a window that was overdue gave a pass three quarters of the time that it had waited so far, which nothing cut short when it closed.

**Fix.** Spare time ends when a node hears of a close. A closed window gives none if it or the one before had a pass while it was open, and never over 1 s. [The decision](../../decisions/loop/time-for-background-work.md) has the options and the measurements.

**Test.** `GrantsTest`. Before the fix its windows took 15.5 s from their close, and overdue ones 7 to 22 s. Now the limit is 2.5 s, with supersteps of about 60 ms.

**Cost.** None with long windows, since the next window gets the same time while it is open. For short ones, see the decision. The nodes' message `SpareTime` has a new field.
