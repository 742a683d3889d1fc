# A resumed pass left the rest of its window out

**Problem.** Acknowledged links were missing from a published window, for good. No release had this: it came with `ca77ec4d`. Seed 118 of `RetractedRunTest` showed it, in a run of 200 seeds where CI has 18.

**Cause.** Only a batch's last window may have input left over, so the others are committed as they finish. A pass that is resumed from a cut takes just the input that it had then. Those two never met, because the first batch after a failure had one window.
To let a backlog share one loop at once, that batch was allowed more. A resumed pass over a window that had been open was then committed without what had come since.

**Wrong guess.** The labels lacked links just after a `seen`, so the new shared scan was suspected. But it had cut nothing of that window. A trace of the passes showed one entry without input, and two finishes.

**Fix.** A window with a cut to resume runs alone, like one that has had a pass. `ResumedPassTest` failed in all four cases before. The old rule's comment gave only one of its two reasons, which is how the second was lost.

**The whole kind.** Nothing checked that a window was whole before such a commit. Each node now does, and otherwise fails the attempt, after which that window runs alone. That by itself also passes the test.
