# Rounds began on the thread of the fibers

**What happened.** On a single node, 64,000 lookups a second made a window take 0.3 to 1.7 s in place of 30 ms.

**Cause.** A round that was put off began in a timer's callback. Timers had just moved to the one thread that carries the fibers, and replies had just begun to leave from whichever
thread has the answer. A lone voter answers itself at once, so that thread wrote every reply. Each change was sound without the other.

Reading on showed worse, at any size, though I never saw it happen. The callback takes a monitor that fibers take too. If a fiber is next in line for it while the carrier
waits behind, neither runs again.

**Fix.** `Scheduler.runAfter` runs such a task on a thread of its own. `LatestWindowTest` checks on which thread a round begins.
Under the same load a window now takes 40 to 90 ms, after up to 270 in the first seconds.
