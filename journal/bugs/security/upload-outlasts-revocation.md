# An upload was accepted long after its token was revoked

**Found by** the tester of untested fixes (a model).

**How it showed.** A body that began 2 s before the revocation was accepted 68 s after it. Its sender could choose the links afterwards.

**Cause.** A change is checked when it is let in. That was at most a minute before its body ended, until a fix let a body take as long as it keeps coming, which can be over an hour.

**Fix.** The token is checked again once the body has arrived, and before it has any effect.

**Test.** `SecuredClusterIT.aBodyThatEndsAfterItsTokenWasRevokedChangesNothing`, which got a 200 before.

**Cost.** None that shows. The check reads the node's own copy of the tokens.
