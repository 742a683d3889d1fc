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

## The checker again

Three runs with `--plain` under network cuts, on five nodes and four busy cores. A zone, a narrowing or an isolation of 5 to 22 s began 3 to 10 s after the last had healed. Lags are from the window's end.

| | Worst lag | Why |
|---|---|---|
| Before, beside a build | 166 s | Ingest was down for about half of the time. |
| Before | 93 s | Verdicts mostly took under 5 s, yet windows waited until the bound. A narrowing struck just then. We deleted this run's disks too early, so it has no verdict. |
| After | 110 s | Outages of about 8 and 19 s, which together pass a third of the bound and so do not count. |

**Change.** A repeat holds a window until 40 s after its grace, and no longer until the bound. A link that is queued behind more repeats than that can be late, which was not so before. We chose that because a failure makes a
sender repeat only what it had under way. The owner now also judges a batch with a few invalid links, as all of the checker's have. In the simulation the lag fell from 84 s to under 50, and in the last run no window waited over 51 s once the failures' own waits had ended.

**A wrong guess.** We expected that to keep the whole run far from the bound. But each lost coordinator, each refusal and each return during an outage renews the wait of the oldest open window, so failures this
close together reach the bound anyway. Those rules keep links from being late, and stay. So the cluster's own waiting ends at 85 s, and a window passes 90 s only if ingest was down for long or the cluster
cannot publish at that moment. A bound that rises smoothly, to three times the outages, would have given about 86 s here. It was not built, since it shortens the wait after an outage.
