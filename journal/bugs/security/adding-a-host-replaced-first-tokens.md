# Adding a host replaced the first tokens whose files were gone

**Found by** the tester of the operator's tools (a model).

**How it showed.** `ingest.token` had been moved to its users, and `first-admin` revoked and its file deleted. After a host was added, the senders got a 401, and `first-admin` was back with a new secret.

**Cause.** `windlass credentials` took a missing file as the order to replace its token.

**Fix.** It keeps that token's hash, and says so. `--replace-token` gives the order. The hashes are now also kept beside the authority, since hosts' folders may be moved away too.

**Test.** `CredentialsTest.aTokenWhoseFileWasHandedOnStaysAsItIs`.

**Cost.** Deleting the file no longer replaces a token.
