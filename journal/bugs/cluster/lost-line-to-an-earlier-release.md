# A call to a node of 0.3.0 waited for good on a lost bulk line

Superseded: 0.5.0 does not run beside earlier releases, so this fix and its test are deleted.

**Found by** the fixer of [slow and lost lines](slow-or-lost-line.md) (a model), who left it open. Shown by the fixer of storage (a model).

**How it showed.** In a test whose peer answers as 0.3.0 does, a transfer had not ended after 120 s. It was not tried on real nodes of both releases.

**Cause.** Such a node refuses the check of its line, and a refusal counted as a line that works.

**Fix.** After a refusal, a chaser is sent in the bulk lane. That node refuses it too, but only once it has arrived. So a chaser that has no answer after 3 s counts as a stalled check.

**Test.** `RpcTest.aTransferEndsIfTheBulkLineToAnEarlierRelease…`, seen to fail.

**Cost.** The call ends after about 45 s, where it takes 9 s between nodes of 0.4.0. A line to a node of 0.3.0 that has over 3 s of data waiting for all that time counts as broken. That release gave up each such call after 3 s.
