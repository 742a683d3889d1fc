# A node that took no new connections fired no alert

**Found by** the tester of the operator's tools (a model).

**How it showed.** A firewall on one of five nodes dropped new connections with its peers, and kept the old ones. The node stayed `up`. Healthy nodes that restarted could not reach it, and were
excluded in its place for up to 25 s. Publishing then stayed about 35 s behind until it was stopped.

**Cause.** The alerts looked only at what the nodes say of each other, and nobody needs a new connection until a node restarts.

**Fix.** `WindlassNodeUnreachable` fires when a node has not answered scrapes for five minutes. It does not see a firewall that lets the scraper through.

**Test.** A case of `AlertRulesTest`, which was seen to fail only after the fix had landed. Without the rule nothing fires, and with a wait of one minute a node that restarts is named too.
It was not tried with a running Prometheus.

**Not changed.** Of one broken link, nothing tells which end is at fault, and `NodeComparison` drops the newcomer because that moves no partition. Blaming the node in most complaints first looked like the cure.
But in a second run the right node happened to be excluded within 24 s of the first restart, and windows of 2 s were still 11 to 20 behind.
So the delay does not come from the choice of node. It had [a cause of its own](../closing/node-without-voters-holds-windows.md).
