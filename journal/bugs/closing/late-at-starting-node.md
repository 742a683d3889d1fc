# The refusals of a starting node held no window

**Found by** the tester of recorded runs under faults (a model).

**How it showed.** A node was started 12 s after a kill. Most links that it refused while starting were `late` on their retry.

**Cause.** A node has no engine to tell of its refusals until it has started, and the coordinator had stopped waiting for it after 10 s.

**Fix.** It is absent until it reports, and [absent nodes are always waited for](late-at-long-silent-node.md). Two siblings: a port that accepted again still counted as closed, although a
starting process lets requests hang. And a node that had just been added counted as present from that moment, although it had been refusing requests; it now begins as absent.

The outside check then found a third, under that rule: a new node waited 45 s to be let in, and refused one batch three times before it was in any list. Announced nodes now count as one absent node.

**Tests.** `ClientsPartTest.newClientsOutlastAnyFaults`, whose crashes end in restarts, and `aNodeThatWaitsToBeLetInIsWaitedFor`.

**Cost.** While a node starts, windows wait 6.25 s and not 2.25 s. They wait as long from the announcement of a new node until it reports.
