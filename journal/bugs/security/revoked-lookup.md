# revoked-lookup

**Found by** the tester of limits and guards (a model), at `03dcd21`.

**How it showed.** A lookup that had begun before its token was revoked or expired was still answered, however slowly it was sent or read.

**Cause.** Only calls that change nothing are checked again before each part of the reply, and that was judged by the method. A lookup is a `POST`.

**Fix.** Every call that needs only the role `read` counts as changing nothing.

**Test.** `AuditTest.aLookupByPostEndsWithItsToken`.

**Cost.** None.
