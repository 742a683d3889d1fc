# Repeated batches prolong the wait for plain senders

**How it showed.** In a run of the checker with two zone cuts, windows waited 42 to 79 s "for clients to send the batches that an outage or push-back has delayed". The last cut
had ended 70 s before the wait did, and no new batch had been more than 3.3 s old.

**Cause.** The history shows the wait going on for 50 s after the load had ended. All that came then were the checker's repeats of batches that already had their verdicts. The node
that takes a call notes the age of what it read, so a repeat for a window that is still open looks like the head of an overdue queue. That keeps the setback up, which keeps
the window open, so the next repeat is for an open window too. `RepeatedBatchesTest` shows it with one link: 34 s, against under 20 s if repeats are left out.

**What failed.** `6e45baaed` let only the key's owner, which can tell a repeat, call a batch overdue. That ended the wait, but made a link late that was queued behind 25 s of repeats,
which `ClientsPartTest` rightly refuses. The next commit takes it back.

**Weighed, and not built.** A queue moves forward in time, and random repeats do not. But a node cannot tell senders apart, so a slow queue would hide behind a fast one.

**Fix.** A queue may hold a batch that has its verdict, but then moves on. So a repeat shows a queue once, at its key's owner, and once more after each new plan. The node that takes the call speaks only
for what the owner does not see, and for a call that a due window is waiting for. The test then passed on 31 seeds of 31. Counting at each node that takes a call failed on 5 of 21, and would have
grown with the cluster. Letting four repeats count failed on 4 of 41.

**What stays.** A sender that repeats many different old batches, each for the first time, is a queue for all that the cluster can tell. It is waited for up to the bound. The checker is such a sender, **and gained nothing:** under nine narrowings and cuts
its median lag was 88 s and its worst 100 s, and the wait outlasted the load by 80 s. Ignoring all repeats once some batch has come a third time was weighed. One sender could then make another's links late.

**Why over 90 s.** Each outage of 6.25 s or more was added to the bound. A queue needs at most as long as the outage to get past a window that ended in it. So outages now put the bound off only once they
are a third of it. `NeverLateTest` has the case, which took 97 s and now takes 85. The checker's run was not repeated.
