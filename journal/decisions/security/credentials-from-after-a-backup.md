# Credentials that a cluster got after its backup

**The problem.** A cluster is backed up, gets credentials from an empty folder, and revokes one of their first tokens. A restore onto those credentials is not refused, and the token works.

The backup and that folder have the same bytes as when the folder was made for the restore, which is what the manual asks for. So no rule in the restore can tell the two apart. The folder would have to differ.

| Option | Why not |
|---|---|
| Nodes mark the credentials with their cluster | Each has only a copy, which is read-only on Kubernetes. New machines get theirs from the operator's folder. |
| Refuse credentials that are younger than the backup | Those made for the restore always are, so every restore would need `--keep-tokens`, and that word would mean nothing. |
| A cluster takes the certificates of strange credentials, but not their tokens | New credentials are the remedy for a stolen key. The old first tokens would go on working without a word. |
| `windlass credentials` takes the cluster's id, and a cluster with data refuses strange credentials without it | It would work, also for a cluster that is secured later, if backups had that id. But the steps of 0.7.0 for a stolen key and for securing a cluster would then end with all nodes stopped and none starting. |
| Refuse credentials that were over an hour old when the new cluster began | Time is the only input that differs, and it proves nothing. It would refuse every standby site, and miss a quick change. |
| **New credentials for an old cluster come from its old folder** | Built, as `windlass credentials --replace-authority`. They list the first tokens that they replace, which a restore already looks for. |

The manual's steps for a stolen key now use that option, and `CredentialsTest.aRestoreKnowsCredentialsThatReplaced…` shows the refusal.

**What is left** is a cluster that is given credentials from an empty folder, as by the steps of 0.7.0 or when it is first secured. Closing that means refusing either those steps or every restore with new credentials. It is a known issue, which `RevocationsTest.soAreCredentialsThatTheOriginalGot…` shows.
