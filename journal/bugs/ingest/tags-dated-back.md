# A change of tags showed in a window that had ended before it was sent

**Found by** the tester of a fraud team's work.

**How it showed.** A payment came one second after a full minute, and its payer was tagged a second later. A lookup before the payment's time showed the tag, so the label leaked into the features for training.

**Cause.** A change got the first open window. During the grace, or behind a writer that lags, that one has ended.

**Fix.** On the wall clock it gets the window of the present, and never an earlier one than the change before it. The cluster's time as a node hears it is a few milliseconds behind, so the node's own clock counts too, while it is
at most 10 s ahead. The time that decides what is `future` would not do: it follows a jump of the clocks that is still in doubt, and one change that is dated a year ahead would hold back all later ones.

**Test.** `DatingTest.aTagGetsThePresentWindowWhileEarlierOnesAreHeld`.
