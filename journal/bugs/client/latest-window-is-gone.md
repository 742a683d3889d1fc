# A read of the latest window was told that it is gone

**Found by** a CI run, in which `RemoteCommandsIT` failed once: `ingest` of 2,500 links over eight months printed no summary. The test did not show the command's errors, so the cause was found by reading and then provoked. It is the only one that we found to fit.

**How it showed.** Eight readers beside the `ingest` of a sparse file got a 410, "Window N is no longer kept", for calls that named no window: 49 of 1,116 for `/v1/windows/latest`, and one in about 500 for `/v1/retractions` and `/v1/path`. Clients do not repeat a 410.
The plain case did not fail in 27 runs on two crowded cores.

**Cause.** A call takes the latest window's number and then opens it. A backfill of sparse history publishes thousands of empty windows in one commit, which is more than are kept, so the window can go in between.
`ingest` asks `/v1/removals` just after its last move of the watermark, which is when that happens. Two places in the retractions' code turned this into a 503, for their reads of input only.

**Fix.** A call notes that it reads whichever window is the latest, and one place turns its 410 into a 503, which every client repeats. A window that the caller named is still a 410.
A tester, which was a model, then found that `/latest/links` and `/latest/busiest` make their own 410: it got 31 in 182 reads with `--keep 2`. Those now give a 503 if a later window has been published. Without one the 410 stays, since a restored window never has raw links.

**Test.** `OvertakenReadsTest` publishes a hundred windows just as a read opens its window. Its eleven calls all failed before. `RemoteCommandsIT` now prints the command's errors.
