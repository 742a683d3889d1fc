# After one pause, a threaded Python program held all windows for ten minutes

**Found by** a tester of the clients (a model), with `python-threads-hold-windows-for-ten-minutes.py`.

**How it showed.** 32 threads each looked up, scored and sent. After a node's pause of 3 s, that moment's window was published 602 s later.

**Cause.** A lookup started its thread's clock at the earliest clock of all threads, and only a send moved a clock on. So the pause's time was handed from lookup to lookup.

**Fix.** Python now has [Java's rules](../../decisions/client/one-writer-in-two-languages.md), in which the delays of only three calls without links add up, and a quick call leaves no clock behind.

**Tests.** `writer-timelines.txt`: "a thread that only looks up after one delay holds no window", and "threads that look up and send in turn do not hand a delay on".

**Cost.** A queue behind more than three delayed requests, with no send between them, is no longer waited for in full.
