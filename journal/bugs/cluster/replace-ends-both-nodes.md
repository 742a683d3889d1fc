# `nodes replace` ended the new node, and often the old one too

**Found by** the tester of the operator's tools (a model), at `0a7b5811`.

**How it showed.** The new machine had an empty `ledgers/`, as a volume of its own. Its node exited with 78, and said that it had been replaced. In two runs of five the step began all the same, so the old node
exited too, and a cluster of three was down.

**Cause.** The existence of `ledgers/` counted as "this disk has served", and a node that has served and is not in the list has left. It also went on offering to join during the half second before its exit.

**Fix.** A disk has served if its `ledgers/` names a cluster, as every release has made it. A process that is ending no longer offers to join. One that a step expects, on a used disk, says to empty that.

**Test.** `ForeignDirectoryTest.aReplacementOffersToJoin…`.

**Cost.** None.
