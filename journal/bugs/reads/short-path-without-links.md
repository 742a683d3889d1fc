# A short path had no links if it had once been very long

**Found by** a tester of the bounds on reads (a model).

**How it showed.** Retractions cut a chain of 32,000 links down to a path of 200, whose `links` were null.

**Cause.** The search held the old way and all ways round its removed links, and so had to give up at 30,000.

**Fix.** It follows them a few thousand links at a time, and keeps only the bypassed ones (`Ways`). The stretches between those tell which bypasses the path takes, and only that path is then loaded.
A link of the old way stays on the path unless it lies between the ends of some bypass. So the search still stops early in a ring whose bypasses together are too short to help.

**What would not work.** Telling an account's side of a cut from the hooks takes a step for each link of a chain that grew in order. So no reader can skip the old way.

**Cost.** Such a read takes as long as its ways are, where it used to stop at 30,000 links.

**Test.** `BoundedWorkTest.soIsOneThatWasFarLonger`.
