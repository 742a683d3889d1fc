# One of three nodes was replaced although it had the last copy

**Found by** a tester of the operator's tools (a model), on real nodes.

**How it showed.** Two of three nodes began to refill an empty `ledgers/`, and the third crashed. `nodes replace` began at once. The old node then exited at every start, saying that its data was no longer needed, and no member had the acknowledged links.

**Cause.** Three nodes cannot count as up while one is down, so for them `Readiness` listed only the nodes that were down as unfit. The check for empty disks looked only at that list. It also missed a full disk, which counts as fit.

**Fix.** Replacing a dead node has one rule at every size: all others answer, and at most one of those whose copies are not complete lacks a current store.

**Test.** `StepsTest.oneOfThreeNodesThatIsDead…` and `aDiskThatIsFullMayLackItsCopiesToo`.

**Cost.** A store that has stopped, as on a disk that takes no writes, counts as one that may be empty. Two of those now hold up the replacement of a dead node.
