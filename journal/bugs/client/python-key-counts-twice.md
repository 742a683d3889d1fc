# The same links under one Python key counted twice

**Found by** a tester of the clients (a model), with `python-key-counts-twice.py`.

**How it showed.** 40,000 links were sent as integers, and then as texts under the same key. The repeat raised a 422, but the window had 70,000 links.

**Cause.** A batch's key was the call's key and its number. Integers went 50,000 to a batch and texts 10,000, and four batches left at once. So three had new keys.

**Fix.** A call with a key sorts its links and always sends the same text for them, from a frame of any types or from tuples, so the repeat gets the first verdicts. Its first batch goes alone. So if other links differ there, they are refused before any of them counts.

Without the sorting, a call that had failed half-way could still count links twice, if its repeat began alike and went on in another order.

**Tests.** `test_writer.py`, `test_the_same_links_under_a_key…` and `test_a_key_that_was_used_for_other_links_adds_none`.

**Cost.** With a key, links are sorted, and integers go as text, which was measured at a third of the speed when the package was built. A call that 0.7.0 began under a key is refused if 0.8.0 repeats it within the hour.
