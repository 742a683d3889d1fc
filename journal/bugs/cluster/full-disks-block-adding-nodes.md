# A full cluster never let in the nodes that it asked for

**Found by.** The tester of the operator's tools (a model).

**How it showed.** The status said to add nodes. They started, and waited for ever for "node 0, which has a full disk". A lack of memory did the same.

**Cause.** Every step waited for all other nodes to be up and checked, and a node that lacks disk or memory is not.

**Fix.** Adding takes no copy away, so it waits only for nodes that do not answer. Replacing, retiring and restarting do take copies away, and wait as before.

**Test.** `StepsTest.addingWaitsOnlyForNodesThatDoNotAnswer`.

**Cost.** Nodes may join while copies are being checked or restored.
