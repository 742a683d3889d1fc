# long-step-stops-ingest

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`.

**How it showed.** A keyed job with a carried store computed for 20 s in three partitions, on one node with three cores. No batch was answered meanwhile, while the status
said `ready`. With a step of 100 s on the wall clock, 92 of 115 timely records were `late`.

**Cause.** A step holds its state's monitor. Once a second each partition's upkeep asks for that monitor, on a thread of the compute pool. So each running partition took two of
the pool's threads, which from three cores on is all of them, and ingest needs one to split and encode a batch.

**Fix.** The pool does not count threads that are waiting for a monitor. While tasks are queued it looks every 50 ms, and adds as many. They are few, since each partition's upkeep is one fiber.

**What we thought of and dropped.** Skipping the upkeep while a step runs leaves a gap between the look and the lock, and images, the scrubber, backups and closing a copy wait for the same monitor.
A pool without a limit would run hundreds of batches at once beside a loop.

The same run showed a second fault, in closing: once the bound had closed the stuck batch's window, the windows of the batches behind it closed at once. That is not mended here.

**Test.** `ThreadSchedulerTest.tasksThatWaitForAStatesMonitorLeaveThreadsForOthers`.
