# On the manual clock, Python's links of the present were `future`

**Found by** a tester of the clients (a model), by hand.

**How it showed.** A link that had just been given its time was rejected in 299 of 300 calls.

**Cause.** A batch lets links in up to `until`, which was the writer's estimate of the present, with no slack and not including that millisecond. Tags did the same.

**Fix.** Both give a minute more. A frame in order still closes no window beyond the present.

**Test.** `test_history.py`, `test_the_manual_clock_takes_links_and_tags_from_a_clock…`.

**Cost.** None.
