# One node whose large packets were lost stopped all publishing

**Found by** the tester of recorded runs under faults (a model).

**How it showed.** One node's packets of over 1,500 bytes vanished, as after a wrong MTU. A window waited for it for as long as that lasted, and the node stayed `up`.

**Cause.** Everything that judges a node was small: pings, probes and reports. Only the trial is large, and only a node that is out already takes that.

**Fix.** Every probe carries 1,600 bytes, there and back, in the control lane. Such a node now fails its probes, or falls silent behind one, and then fails its trial.

**What I rejected.** Counting the bulk connections that time out. A receiver that waits for memory ends them in the same way. And the bulk lane would time the job's own frames.

**Test.** `BrokenLinksTest.aNodeWhoseLargePacketsAreLost…`.

On real nodes it was excluded within 8 s. It then swings between `excluded` and `down`, and windows wait for its clients each time.

**Cost.** About 13 KB a second in each direction for each node. A node of 0.3.0 answers in the bulk lane, so during an upgrade a busy one looks slower than it is.

**What is left.** A line with jumbo frames that loses only packets of well over 1,600 bytes is not found this way. That was [mended later](jumbo-frames-lost.md).
