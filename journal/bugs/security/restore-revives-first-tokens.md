# A restore brought revoked first tokens back

**Found by** the tester of limits and guards (a model), from the code, and again by the tester of the operator's tools.

**How it showed.** `first-read` was revoked, and a backup made. A new cluster with the same credentials folders took the token in at its start, and after the restore it read every account.

**Cause.** A node's folder lists the first tokens for good. Only the cluster's metadata knew that one had been revoked, and a backup held nothing of the tokens.

**Fix.** `backup.json` lists the hashes of revoked first tokens, and a restore revokes them before it loads any account. A restore that is run with such a token is refused, since it
would shut out its own caller and perhaps the last administrator.

I first meant to raise the backup's format. Revoking the first tokens is usual, so that would have broken every scheduled backup that still uses the command of 0.3.0. The field is left out
when it is empty, and an older command passes over it.

The first version reached the tokens through a part that only `components` has, so every other job's backup got a 501. `OpenApiIT` showed that.

**Test.** `RestoredTokensIT`, which was an expected failure before, and `RevocationsTest`.

**Cost.** Nothing can tell a new cluster of a revocation that came after the backup, or before the restore has begun.

**Why a later revocation cannot be carried over.** A restore has the backup and the folder of credentials, and the original may be gone. Both have the same bytes whether a token was revoked after the backup or not.
So a restore can only keep all the first tokens that were valid at the backup, or none. The manual of 0.5.0 lets programs go on with theirs, and the restore itself usually runs on `first-admin`.
Nodes could note a revocation in their own folders, but those are read-only on Kubernetes, and new machines get theirs from the operator's copy.

**So the restore now asks.** From format 7 on, a backup lists the hashes of all first tokens that its cluster has known. A restore refuses a cluster that knows any of them, as long as a first token works there, unless it has `--keep-tokens`.
Replaced tokens count, since the replacement may have happened in the original after the backup. An older backup lists nothing, so any secured cluster has to give that word.

Revoking all first tokens but the caller's would need no option, but the caller's may be the revoked one, and every client would be shut out after a drill. Comparing the tokens' dates with the backup's would refuse a standby site whose credentials were made in advance.
What no backup can recognize is a whole new set of credentials that the original got afterwards. `RevocationsTest.theOriginalsCredentialsAreRefused…` and the three after it cover this, and `RestoredTokensIT` the command.
