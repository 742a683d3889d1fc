# A replaced node that woke made its successor start again

**Found by** a tester of faults (a model), in four of four tries.

**How it showed.** A paused node was replaced, and woke while its successor was being refilled. The successor logged that it had "gone back in time", and began its refill again. Nothing was lost.

**Cause.** The old process raised its store's generation before it had read the new list of nodes, and that write named only the node's id. It could in the same way have deleted the requests to check copies that were meant for its successor.

**Fix.** Both writes depend on the version of the list, as changes of ledgers already did, and are made only by a process that is in that list.

**Test.** `RetirementTest.aReplacedNodeChangesNothingInItsSuccessorsName`.

**Cost.** One check more in a transaction that was made anyway.
