# Refusals did not name their cluster

**Found by.** The second tester of the clients (a model).

**How it showed.** The 404 for an unseen account or an unpublished window had no `Windlass-Cluster`.

**Cause.** The endpoint set it like its other headers, and a refusal drops those, on a thread and on the quick way.

**Fix.** It is a header of the route, and is added when the reply is sent. So refusals from before the endpoint have it too. A caller without a token for the call still learns nothing.

**Test.** `SameClusterTest.aRefusalNamesItsClusterToo`.
