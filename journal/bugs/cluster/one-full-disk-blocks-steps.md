# One full disk kept other nodes from being replaced, restarted or retired

**Found by** the tester of the operator's tools (a model), as the rest of [full disks that block adding](full-disks-block-adding-nodes.md).

**How it showed.** Every step and restart waited for the node with the full disk. So did the restart with a shorter `--keep-links` that was to make room. On three nodes, one that ran but
could not store could not be replaced, because the other two are not up while they cannot write.

**Cause.** Steps asked whether each node was *up*, which mixes three things: it answers, its copies are whole, and it can write.

**Fix.** The status that steps are judged by now has the state of each node's copies. A full disk keeps what it has, so it holds up no restart and no retirement. While too few nodes can
store, the others need only whole copies. `fully_replicated` is still false.

A running node is not replaced while two other disks are full. A full node cannot repair its copies, so its check proves nothing, and a ledger could be on those three alone.
Demanding a finished check from it would have barred the remedy for good.

**Test.** `StepsTest`, the cases on full disks and on too few that can store.

**Cost.** None.
