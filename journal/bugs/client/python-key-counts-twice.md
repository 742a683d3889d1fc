# The same links under one Python key counted twice

**Found by** a tester of the clients (a model), with `python-key-counts-twice.py`.

**How it showed.** 40,000 links were sent as integers, and then as texts under the same key. The repeat raised a 422, but the window had 70,000 links.

**Cause.** A batch's key was the call's key and its number. Integers went 50,000 to a batch and texts 10,000, and four batches left at once. So three had new keys.

**Fix.** A call with a key always sends the same text for the same links, from a frame of any types or from tuples, so the repeat gets the first verdicts. Its first batch goes alone. So other links, or another order, are refused before any of them counts.

**Tests.** `test_writer.py`, `test_the_same_links_under_a_key…` and `test_a_key_that_was_used_for_other_links_adds_none`.

**Cost.** With a key, integer links go as text, which was measured at a third of the speed when the package was built. A call that 0.7.0 began under a key is refused if 0.8.0 repeats it within the hour.

**Left.** If a call failed half-way, and its repeat has the same first 10,000 links but the rest in another order, some can still count twice. The manual asks for the same order.
