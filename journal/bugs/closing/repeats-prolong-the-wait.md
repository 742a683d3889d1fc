# Repeated batches prolong the wait for plain senders

**How it showed.** In a run of the checker with two zone cuts, windows waited 42 to 79 s "for clients to send the batches that an outage or push-back has delayed". The last cut
had ended 70 s before the wait did, and no new batch had been more than 3.3 s old.

**Cause.** The history shows the wait going on for 50 s after the load had ended. All that came then were the checker's repeats of batches that already had their verdicts. The node
that takes a call notes the age of what it read, so a repeat for a window that is still open looks like the head of an overdue queue. That keeps the setback up, which keeps
the window open, so the next repeat is for an open window too. `RepeatedBatchesTest` shows it with one link: 34 s, against under 20 s if repeats are left out.

**What failed.** `6e45baaed` let only the key's owner, which can tell a repeat, call a batch overdue. That ended the wait, but made a link late that was queued behind 25 s of repeats,
which `ClientsPartTest` rightly refuses. The next commit takes it back.

**Weighed, and not built.** A queue moves forward in time, and random repeats do not. But a node cannot tell senders apart, so a slow queue would hide behind a fast one.

**Left as it is.** The cluster cannot know whether anything waits behind a repeat, and a late link is worse than a late window. Named writers say so, and have no such wait. The checker's lags under
faults are therefore those of a sender that repeats old batches all the time: a median of 80 s under nine narrowings and cuts in 200 s.
