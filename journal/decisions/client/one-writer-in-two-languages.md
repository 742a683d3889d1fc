# One writer's rules, in two languages

**The problem.** Python's writer was [no port of Java's](python-package.md). It kept a clock for each thread, and each method had to remember to report its wait. Testers (models) showed both ways in which a mark can be wrong:
it held a window for 602 s after a pause of 3 s, and it passed 162 of 170 queued links. Java's rules had guards against both, which had come from earlier bugs.

| Option | Result |
|---|---|
| Mend the clocks of threads: start a lookup from its own thread's clock only | Failed on paper. One thread that only looks up still hands its delay on to itself. And a queue is lost if one thread looks up and another sends. |
| Let the cluster work out the mark from calls | It cannot see a call that has not arrived, or a paused program. |
| Port Java's `Progress`, and test both with one file (kept) | About 100 lines more. Python's seeded tests of queues pass with their old limits. |

`client/src/test/resources/writer-timelines.txt` has the calls, replies, pauses and threads, and the lowest and highest mark that each allows. Each language has a reader of about 100 lines, on a fake clock.
Writing the timelines showed one gap in Java: after a pause, a link could be handed over before the thread of marks had woken and noted that pause. Now the progress itself knows when that thread is due.

One difference stays. Python knows only the oldest, the median and the newest time of a call, since a frame may have many millions. So a stale link holds the first window that the call may owe, where Java holds that of the oldest link that is owed.

## Which calls count

The transport reports each request, so a new method cannot forget to. A request has a role: scoring counts on any thread, a wait for a window never, and the rest on a thread that writes.

Counting a whole `lookup_frame` as one wait was weighed. It would protect a queue behind a very large frame. But a training set of an hour, beside an open writer, would then stop publishing for that hour. So each request counts by itself, and three add up.

The timelines cannot show that a call is reported at all. `test_writer.py` does, with a stand-in node that keeps refusing each kind of call.
