# `token revoke` reported a 404 for a token that it had revoked

**Found by** the tester of the operator's tools (a model), from the code.

**How it showed.** If the first reply was lost, the command failed with "No token is named", although the token was revoked.

**Cause.** The client repeats a call that gets no answer, and a cluster keeps no trace of a revoked name.

**Fix.** The client lists the tokens first. If the name was there, a 404 means that the token is gone, which is a success. Taking every 404 after a lost reply for a success
was rejected: a mistyped name would then look revoked, while the leaked token went on working.

**Test.** `TokensTest`.

**Cost.** One more call. Over plain HTTP a repeated revocation is still a 404, and a token that revokes itself can get a 401 for its retry.
