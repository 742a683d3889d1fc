# A client that first met a long-silent node was late

**Found by** the tester of recorded runs under faults (a model). The docs had admitted it.

**How it showed.** With one node paused for 20 s, a link sent to it 0.1 s before its window's end was retried 5.6 s later, and was `late`.

**Cause.** Windows waited for a node only until 10 s after its last sign of life. That assumed that every client had met the node by then, which a new or idle one has not.

**Fix.** One rule replaces the limits: any request may have met any node that is not reporting, for as long as it is not. A window waits one detour for it after the last
moment at which an owed request can have been sent. Only a port that refuses connections shortens that to one retry. The same rule mends
[late-after-outage](late-after-outage.md) and [late-at-starting-node](late-at-starting-node.md).

Twenty dead machines must not cost twenty detours, so of the nodes that have long been away, one silent node and three closed ports count. Calling a node "long away" by a window's due time
would have let a later window be ready before an earlier one, which the search by bisection cannot bear. So the others' waits end at a fixed moment after their last sign.

A new cluster that waited for a node had the same 10 s limit, and no longer has.

**Tests.** `ClientsPartTest` draws one long fault, up to three short ones, windows, grace and 180 new clients, and excuses no verdict. `NeverLateTest` lost the excuse that it had
for this case. `DelaysTest` has the sums.

**Cost.** While a node is away, every window lags by 2.3 s if its port is closed, and otherwise by 6.3 s. Before, that ended after 10 s. A pause in the grace under traffic cost under 10 s, and
now up to 17 s in simulation. Six tests of `NeverLateTest` and one of `StuckRequestTest` had bounds on lag that rested on the old limit, and now have the sums that the rule gives.

**Not covered.** A client that meets two long-silent nodes with one batch. And one that keeps retrying on the very node that is dead or cut off, which no other node can see.
