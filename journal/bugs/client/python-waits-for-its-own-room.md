# Python's calls waited for room that only their own mark could free

**Found by** a tester of the clients (a model), with `python-tag-stops-all-windows.py`, `python-replay-in-order-deadlocks.py` and `python-history-stuck-behind-its-tags.py`.

**How it showed.** A change of tags, a replay with `in_order=True` and the manual's backfill each got 429 until their patience ended. No window closed meanwhile.

**Cause.** Each call kept the first open window from closing, but ranked as input for a later one. A change of tags named no `Windlass-Holding`. A frame in order moved the mark or the watermark only after a verdict, and only to that batch's newest link, so the next batch could lie windows ahead.

**Fix.** Every call with a key names the earliest mark that waits for it. That covers tags and retractions, also in a replay. A frame in order moves the mark to the oldest link that has no verdict: before the first batch, and after each verdict.

At first I copied Java, which named the mark only after a 429. The script passed, but windows took 174 s and 167 s to catch up, against 31 s in its control: each change was refused once, and paused for up to a second. Both clients now name the mark from the first attempt.

**Tests.** `AutomaticWriterTest.aChangeOfTagsNames…`; `test_writer.py`, `test_a_change_asks_for_the_room…` and `test_history_closes_the_windows_before_a_batch…`.

**Cost.** A frame in order closes the windows before its oldest link even if its first batch is then refused.

**Left.** Tags with times still fill a cluster on the manual clock, since nothing may close before their links have come. The manual says to load a large history period by period.
