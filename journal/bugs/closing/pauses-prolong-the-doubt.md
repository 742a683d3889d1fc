# After a long stop, each new coordinator began the five minutes again

**Found by** the tester of the fixes to closing.

**How it showed.** Two nodes were started two hours after their last run, and their coordinator was paused for 15 s in every 100. After six minutes they had published nothing,
although the status said "five minutes at most". With no pauses they published after 300 s. On larger clusters only expiry waits, and by the code it was put off in the same way.
The first try, with a single node, showed nothing: that keeps its term through a pause.

**Cause.** The gap since the last run is believed once it has lasted, and the coordinator timed that from the start of its own term. A pause that outlasts the lease ends the term.

**Fix.** Each node doubts the jumps of its clock from its start. So while the time is not in doubt, the gap has lasted for as long as most voters have been running, which
their reports already say.

**Test.** `ClockJumpTest.pausesDoNotProlongTheWaitAfterALongGap`. It fails without the fix on two nodes.
**Cost.** None. A restart still begins the wait again, since the clock may have been set anew.
