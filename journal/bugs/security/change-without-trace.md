# change-without-trace

**Found by** the tester of limits and guards (a model), at `03dcd21`.

**How it showed.** A node died during a change of the deny-list. The change held, and the audit log did not say which account it named.

**Cause.** The line before a change was written before its body was read. Only the line with the outcome had the body.

**Fix.** A further line has the body, and is synced before the body is parsed. The first line stays, since not every change has a JSON body.

**Test.** `AuditTest.whatAChangeNamesIsRecordedBeforeItHasAnyEffect`. The test of a flood now counts the bodies in the lines of outcomes.

**Cost.** One more sync for each change, and its body is logged twice.
