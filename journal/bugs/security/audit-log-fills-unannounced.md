# A full audit log refused readers with no warning before

**Found by** the tester of the fixes to the guards (a model), from the code.

**How it showed.** Once the log of reads was full of the last day's lines, a busy token got 503s. No metric, alert or line in the node's log had said that this was near. The log of changes was alike.

**Cause.** [The fix that keeps a day of reads](token-pushes-out-its-reads.md) turned a loss, which was counted, into a refusal, which was not.

**Fix.** Each log works out the part of its size that it may not delete, and is full when that passes 1. The same figure is the metric `windlass_audit_fill_ratio`. At 80% the node warns and an alert fires.
I first meant to use the bytes on disk. But a log of reads is always at its size after a few months, with old lines that go as needed, so that alert would never end.

**Tests.** `AuditTest.aLogOfReadsShowsThatItFills…`, which also pins the day to the second, and "the log of reads is filling" in `alerts-test.yml`.

**Cost.** One more metric and alert.
