# A link was late while every node was at its limit of connections

**Found by** the tester of recorded runs (a model).

**How it showed.** Three nodes refused new connections for 25 s. A batch that was retried twice a second got 50 503s, and then `late`.

**Cause.** That refusal comes before the token's check, so it was noted without its key. Such refusals hold a window for one detour only, since a stranger can cause them.

**Fix.** If the cluster needs no token, or the node's own copy shows that this one may send links, the refusal is noted by its key. Its windows then wait for the retry, up to the bound.

**Test.** `LimitsTest.aConnectionPastTheLimit…`.

**Cost.** None for other clients.
