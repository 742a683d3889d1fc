# `retract --wait` failed after it had retracted

**Found by** the second tester of the operator's tools (a model).

**How it showed.** With a token that had only the role `admin`, the command ended with 1.

**Cause.** Reading one retraction took the role `read`.

**Fix.** `admin` may read it too, and it is audited as a read. If the wait fails for another reason, the command says that the retraction is made.

**Tests.** `SecuredClusterIT.eachRoleCanDoOnlyItsPart`.
