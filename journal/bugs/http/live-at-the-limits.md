# `/live` failed on a healthy, busy node

**Found by.** The review of the design (a model).

**How it showed.** While clients held all 3,235 connections of a node, seven probes in a row got a 503, so Kubernetes would have restarted it. Above 1,600 calls a second they got a 429.

**Cause.** The probe passed the limits that every call passes: of connections, of its lane, of threads and of memory.

**Fix.** It never waits, so the thread that watches the connections answers it, before any of those. A connection past the limit is closed after the answer.

The probe still had to be accepted, among at least 100 connections past the limit. A silent one kept its place for a second, and one that sent a byte now and then for far longer. While over half of
those places are taken, a connection there is now closed if the node still waits for its client after 250 ms. Closing the oldest at each arrival would also end those that wait for a busy node, the probe among them.

**Test.** `LimitsTest.aCheckForLifeIsAnsweredPastTheLimitsOfConnectionsAndRate` and `aCheckForLifeGetsPast…`.
