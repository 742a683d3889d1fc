# A revoked first token made itself another before the restore

**Found by** the tester of the operator's tools (a model).

**How it showed.** `first-admin` was revoked before a backup. In a new cluster with the same credentials it made a token, which still read all labels after the restore.

**Cause.** A new cluster knows of no revocation until the restore begins, and that revoked only the first token itself.

**Fix.** If the first admin's token is among the revoked, the restore also revokes every token that was made before it, but for its caller's. Making a token now checks in the same write
that its maker still exists, since a node may be 30 s behind. Refusing such a restore was the other choice, but it would have broken the manual's steps.

That was not enough: the script then showed the revoked token itself reading the restored window, from a node's copy of the tokens. So a restore that revokes any now takes at least those 30 s.

**Test.** `RevocationsTest.whatARevokedTokenHasMadeBeforeTheRestoreGoesWithIt`.
