# A token that may only read delayed every window

**Found by** a tester of the fixes (a model).

**How it showed.** A secured node was at its limit of connections. Two batches a second with a `read` token got 503s, and every window waited 8.5 s.

**Cause.** That refusal comes before the guard, and held windows for [any token that the node knew](../security/strangers-delay-windows.md), whatever its roles and its expiry.

**Fix.** A token that has expired or lacks the role counts as a stranger's. On a real node the waits fell to 0.

**Test.** `AuditTest.onlyATokenThatMaySendLinksIsWaitedFor`.

**Cost.** None.
