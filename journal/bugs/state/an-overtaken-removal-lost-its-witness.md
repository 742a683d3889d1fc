# A prepared removal lost its only witness to a retraction that overtook it

**Found by** a tester, which was a model, in 0.7.0.

**How it showed.** Three shops of 1,001 accounts stayed in the ring of a grid to which they had no link.

**Cause.** A slice stores only the anchors to which it has found ways, and the last repair checks those. The shop's ring was then absorbed by the grid, and a retraction by name removed or cut off its anchor. That repair accepted the shop by a detour, which leads to no anchor. Nobody was left to check in the shop's piece.

**Fix.** No repair uses detours while a preparation is under way (`Work.DETOURS`). So the last account of a piece that any repair or slice has checked always leads down to a stored anchor, or to a staged account.

**Other ways.** Storing the accepted ends as witnesses keeps the overtaking repair quick. But the last repair must then make them firm, so the same wait comes later, and the argument has a second case.

**Test.** `MeetingsTest.ringsLoseTheirAnchorsInADeepRingWhileARemovalIsPrepared`. It first passed without the fix, because the couriers joined the strip far from its anchor. The preparation then gave way to a rebuild, which hid the mistake.

**Cost.** While a large removal is prepared, a retraction in a deep ring has to wait for heights, and may need a rebuild.
