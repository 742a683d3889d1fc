# A restore kept what a revoked first admin had made, once that was replaced

**Found by** the tester of the operator's tools (a model).

**How it showed.** `first-admin` had leaked, and was revoked before the backup. The new cluster started with the old credentials, and the leaked token made another there.
The operator got in with `credentials --replace-token admin`, and restored. The other token then read the restored accounts.

**Cause.** [The earlier fix](revoked-token-made-another-before-a-restore.md) took a first admin that the backup does not list as proof that no revoked token could have made any. Its successor passed for one.

**Fix.** Only the first admin that the cluster began with is such a proof. The stored hashes are in the order of their arrival, so no format changes.
The tokens' times could not tell, since a replaced one works until a node has restarted.

**Cost.** A hash does not show a role. So if only `first-read` was revoked, and `first-admin` is replaced between the new cluster's start and its restore, the tokens made meanwhile go too.

**Test.** `RevocationsTest.whatAReplacedFirstAdminMayHaveMade…`.
