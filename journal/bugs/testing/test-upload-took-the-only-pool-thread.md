# A test of revocation could not pass on two cores

**Found by** a run of the server's tests on two cores.

**How it showed.** `SecuredClusterIT.aBodyThatEndsAfterItsTokenWasRevoked…` timed out after three minutes.

**Cause.** I first suspected the [new rule for reading connections](../http/refusals-garble-other-batches.md), but an earlier build hung in the same place. The test's endless upload ran on the common pool's only thread,
so the test never learnt that its `token revoke` had exited.

**Fix.** The upload has a thread of its own. The test's limits and assertions are the same.
