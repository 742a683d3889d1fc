# A node that reached its coordinator, but no voter, kept publishing far behind

**Found by** the tester of the operator's tools (a model), with [a node that took no new connections](../cluster/node-that-takes-no-new-connections.md). The fixer of storage (a model) found the cause.

**How it showed.** On five real nodes with windows of 2 s, the firewalled node was excluded, and lag stayed at 15 to 27 s. With only eight senders their queue grew too, and lag was 50 to 66 s. No link was late or miscounted.

**Cause.** It takes a restart of the voters' leader. The node then cannot join the next one, and keeps its old connection to the coordinator. Each batch waited 2 s there for the deny-list, and counted as unread, and so as one for any window.
A node [without a coordinator](late-behind-cut-node.md) already refused at once. The first guess, batches for owners that cannot be reached, was wrong: those get a 503 at once, and cost 2.25 s of lag.

**Fix.** Once its lease has run out and a read has failed, a node gives the next read 50 ms, and then sends the batch elsewhere. The engine notes that as it does for a slow node, by the batch's windows.
Telling the key's owner would not do, since this node may not reach it.

**Tests.** `UploadsTest.aNodeThatHasWaitedForTheVotersInVain…` and `TurnedAwayTest`, both seen to fail. On real nodes lag settled at 5 to 6 s with 64 senders and with eight, of which 2 s is the grace. Every window had its links.

**Cost.** The first batch after an outage of the voters gets a 503 if they take over 50 ms for the read. A healthy node that has restarted is still excluded in place of one that it cannot reach.
