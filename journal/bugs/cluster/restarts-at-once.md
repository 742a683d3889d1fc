# Restarts that were asked for at one moment all went ahead

**Found by.** The tester of the operator's tools (a model).

**How it showed.** Three calls at once each got a 200, and three of five voters exited together.

**Cause.** A restart looked at the status and then told the node, with nothing stored in between. A node that was handing over its partitions did not hold up the next either.

**Fix.** A restart takes a turn in the metadata by compare and set, and then looks at the status again. The turn lasts 10 s by the clock of the metadata's leader, and by then the status shows the node as stopping, which the next restart waits for.

**Not chosen.** A lock that is given back: its holder is often the very node that exits. A turn at the coordinator: one of the last release would refuse it, in the very restarts that upgrade it. Ending `fully_replicated` for a node that hands over: its copies are all still there, and the tests of succession rely on that.

**Test.** `RestartTurnTest`.

**Cost.** Restarts are at least 10 s apart. A caller that is paused for longer between its last look and its order can still overlap with the next.
