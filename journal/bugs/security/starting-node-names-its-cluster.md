# A starting node named its cluster to callers without a token

**Found by** the tester of the fixes to the core (a model).

**How it showed.** While a secured node restarted, its 503 to a caller without a token had `Windlass-Cluster`. With a valid token, a 403, a 405, an unknown path and the public calls lacked that header.

**Cause.** The header went to whoever was no "stranger". That question was made to decide whose batches hold a window. It is false for everybody until the tokens are read, and true for a token that lacks a role.

**Fix.** The header has a question of its own, `Guard.knows`: does this node know the token to be valid? Every reply to such a caller names the cluster.

**Test.** `StartingNodeTest` and `SameClusterTest.soDoesAReplyToAPublicOrUnknownCall`.
