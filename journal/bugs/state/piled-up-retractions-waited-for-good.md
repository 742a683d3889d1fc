# Small retractions that had piled up waited for good

**Found by** the run on two hundred machines.

**How it showed.** Failures kept restarting a repair while 1,000 removals a second came in. Together they became too many, and the rebuild that followed lacked disk. No retraction was applied again. Twenty windows with a dozen removals each show the same in one process.

**Causes.** A repair always took all that was marked. The notes of removed links ended at one repair's worth. And a repair that failures kept costing had no way out but that rebuild.

**Fix.** If the rebuild lacks room, it is called off for a repair of the earlier half of one lane (`Instalments`). A part is halved whenever it is given up, down to one window, and grows by a quarter with each success. Sixteen repairs' worth are noted.
After eight losses in a row, each further one doubles the supersteps that a pass gives the repair. So in the end it fits between two failures, or into one pass, whose loop is saved.

**Mixed releases.** Parts begin only while all partitions are on this release. One may go back to a node of 0.5.0 afterwards, so they count themselves in each pass, and drop a repair that they may not agree on. No test runs that.

**Not chosen.** Keeping a rebuild's room in the budgets would take a third of the memory from every cluster, also from those that never retract, and an upgraded one above 64% would refuse writes at once.

**Cost.** Under frequent failures and without room, windows wait for a repair. The notes take up to sixteen times the disk.

**What is left.** One window's retractions cannot be divided, since they share their fence. If they are too many, as those of a giant hub are, they still wait for room.

**Tests.** `RepairProgressTest`: `retractionsThatHavePiledUp…`, `suchFailuresStarveNone…` and `aRebuildTakesOver…`. `MixedRunTest.theSameHolds…` compares every window while the room comes and goes.
