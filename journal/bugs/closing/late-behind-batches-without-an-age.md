# After an outage, a link is late behind a run of late, invalid or future batches

**Found by** the author of [the fix that caused it](late-links-take-windows-to-the-bound.md). The tester of the core by recorded runs (a model) showed it on a real node with batches from a fast clock.

**How it showed.** All nodes were paused for 30 s. A sender then worked off its queue, in which a timely link lay behind 12 s of batches that were wholly late, invalid or ahead of the clock. That link was late.

**Cause.** A queue shows by the age of its batches, and these have none that says how far it has come. Counting them for every open window had stopped publishing whenever a node was down, because an absent node's setback grows to the bound.

**Tried, and not kept.** A node reported such a batch with no window. It headed a queue for every window, but with no more setback than the outages that the coordinator still knew, which are those of about the last 20 s of windows.
That changed no stored format. The simulated cases with late, invalid and future batches then passed, and so did the other tests of closing. It was to be kept only if the outside check's lag was no worse, and I could not show that.

| Outside check, seed 11, `--light`, one run each | Load of the machine | Worst lag after a kill | After a pause | After the coordinator's kill |
|---|---|---|---|---|
| Without it | 57 to 80 | 18 s | 26 s | 24 s |
| With it for late and invalid batches, beside a build and simulations | 121 to 148 | 36 s | 20 s | 28 s |
| With it for fast clocks too | 40 to 153 | 36 s | 21 s | 23 s |

The attempt was probably not the cause. The closer's printed state gave the new head a setback of 0.4 s after the kill in the last run, while other heads and the node's restart held the windows. Runs on a quiet machine would settle it.

**Fix.** The same idea, once the coordinator kept [arrears](../../decisions/closing/the-link-wins.md), which absent nodes and senders cannot raise. Such a batch heads a queue for every window, as far as the arrears go.
Repeats and the batches of registered writers do not count. The tests in which late batches once stopped publishing pass unchanged.

**Cost.** Beside a plain sender that is always late, invalid or ahead, the lag after an outage starts at the outage's length, and falls by a second in every ten.

**What nothing can tell.** A run whose clock is ahead by just as much as its queue is behind gives the nodes the same requests at the same moments as a punctual sender's. Only making every window wait after every outage,
for as long as that lasted, would cover it.

**Tests.** Three of `ClientsPartTest.aQueueIsWaitedForBehindARun…`. The fourth, which looks punctual, stays among the known bugs.
