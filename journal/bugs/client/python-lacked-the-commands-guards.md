# Python made changes for good that the commands refuse

**Found by** a tester of the clients (a model), with `python-retract-removes-either.py` and `python-recipe-blocks-go-live.py`. An earlier tester had met the second by hand.

**How it showed.** `retract(accounts=["ann"], seen=…)` also removed 20 strangers' links of that day. The manual's `publish(paid_at.max())` closed 200 days of the future for one wrong row, or today's window for a history that reaches today. The cluster could then not go live.

**Cause.** Both passed their arguments to the cluster unchecked. `windlass retract` and `windlass ingest` have guards against just these.

**Fix.** `retract` refuses `seen` beside accounts or links, and `kind` without `seen`. `publish` refuses to close a window that ends over a minute from now, unless told to. The manual publishes up to yesterday.
Closing only what has ended, without a word, was weighed. But `publish` would then return another window than the one that was asked for.

**Test.** `test_writer.py`, `test_a_likely_mistake_that_cannot_be_undone_is_not_sent`.

**Cost.** A program that wants the union makes two retractions. One that closes the future gives `past_the_present=True`.
