# A client that met over three closed ports was late

**Found by** the author of [the rule for absent nodes](late-at-long-silent-node.md), who left it as a limit.

**How it showed.** With five of twelve nodes dead, a client that takes the nodes in turn needs 10 s to get past them. Windows waited 6.75 s.

**Cause.** Only three ports that had long been closed were counted, to keep lag down. The promise has such a limit for silent nodes only, which a client has to avoid.

**Fix.** Every closed port counts, up to the bound.

**Tests.** `ClientsPartTest.aClientMayMeetEveryPortThatHasLongBeenClosed`, and `DelaysTest`, whose case for three ports now demands a retry for each.

**Cost.** Each dead node adds 2.25 s to every window until it is back or retired. Ten add 23 s.

**What nothing can tell.** A client that tries the same closed port again and again leaves no trace in the cluster. Only waiting until the bound whenever a node is down would cover it.

Nor does a client that calls a node which was retired long ago. The process is gone, so the cluster sees the same as in a run with no fault and no request, in which a window must not wait. Any
wait that is long enough for such a client would be paid by every window from the first retirement on. The docs now say to take a node out of the clients' lists first.
