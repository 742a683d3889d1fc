# A revoked token came back when a cluster failed back

**Found by** a tester of the operator's tools (a model).

**How it showed.** A was backed up, and then revoked a first token. B restored that backup with new credentials. B's backup went back to A's machines and credentials unasked, and the token worked.

**Cause.** A restore dropped the backup's list of first tokens, so B's backups did not know A's credentials.

**Fix.** The list of tokens keeps those hashes as `inherited`, and backups and exports list them with the cluster's own. They are not barred, since with `--keep-tokens` they are meant to work.

**Test.** `RevocationsTest.theCredentialsOfAnOriginalsOriginalAreRefusedToo`.

**Cost.** A cluster that 0.7.0 restored has already lost those hashes.
