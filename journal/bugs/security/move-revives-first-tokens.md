# A move brought revoked first tokens back

**Found by** the tester of the operator's tools (a model).

**How it showed.** `first-read` was revoked before an export. A new cluster with the same credentials loaded it, and the token read every account.

**Cause.** An export had nothing of what [a backup has](restore-revives-first-tokens.md) about tokens.

**Fix.** `export.json` has the same two lists, and a load follows the restore's rules before it sends anything. It waits for the revocations to hold everywhere only if one of those tokens has ever worked in the new cluster.
A load may be run again at any later time, unlike a restore, so it revokes a token's possible offspring only the first time.

Carrying only the revocations would have kept 0.7.0's steps working. But the old cluster usually runs on for a while, and no export knows what it revokes then.

**Test.** `RestoredTokensIT.anAdminExports…`, and `RevocationsTest.anExport…`.

**Cost.** A load into a cluster with the old one's credentials needs `--keep-tokens`, and so does that of an export of 0.7.0 into any secured cluster.
