# Above 100 nodes and without a coordinator, the status did not tell which nodes run

**Found by** the author of the roll call, who had left it.

**How it showed.** Every node was `unknown`, with no detail.

**Cause.** If all nodes ping all others, the voters cannot elect a coordinator. So larger clusters pinged nobody.

**Fix.** `RollCall` pings the nodes in turns, no more in all than a cluster of 100 does. A page that asks each second has all of 200 nodes after 4 s, and all of 1,000 after 100 s.

**Tests.** `RollCallTest.aLargeClusterIsCalledInTurns`.
