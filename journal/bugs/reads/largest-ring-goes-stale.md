# `largest_ring` was old, or null, during a load

**Found by** a tester, which was a model, in a run of 0.7.0 at the brief's full size. The status had a figure that was up to 85 windows old, and at times none.

**Cause,** by reading. A node measures only when it is asked, and callers waited 150 ms. During a load, asking every partition takes longer than that. So each caller got the figure that the caller before had set off on that node, however long ago. Among 60 nodes that is minutes.

| Option | Why, or why not |
|---|---|
| Publish it as one of the window's totals | Totals ride on the barriers, and sizes are known only after the last. |
| Go on measuring for some minutes after a call | Clients ask for the status too, so every node would ask every partition for ever. A node's first caller would still get nothing. |
| **Wait longer where the figure is old or missing** | Only the callers that would be misled pay. |

**Fix.** Callers wait up to 2 s if the node has no figure from the last 30 s. After a failed measurement they wait 150 ms as before, so that the status of a sick cluster stays quick.

**Left.** A measurement that takes over 2 s still gives the older figure, which names its window.

**Test.** `LargestRingTest.aCallerWaitsWhereTheNodeHasNoFigureOrAnOldOne`.
