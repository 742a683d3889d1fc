# `/live` failed on a healthy, busy node

**Found by.** The review of the design (a model).

**How it showed.** While clients held all 3,235 connections of a node, seven probes in a row got a 503, so Kubernetes would have restarted it. Above 1,600 calls a second they got a 429.

**Cause.** The probe passed the limits that every call passes: of connections, of its lane, of threads and of memory.

**Fix.** It never waits, so the thread that watches the connections answers it, before any of those. A connection past the limit is closed after the answer.

**Not done.** The probe still needs to be accepted, among at least 100 connections past the limit. Those end with their refusal, or after a silent second.

**Test.** `LimitsTest.aCheckForLifeIsAnsweredPastTheLimitsOfConnectionsAndRate`.
