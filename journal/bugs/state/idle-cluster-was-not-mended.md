# An idle cluster kept the wrong rings of 0.7.0

**Found by** a tester of the fixes for wrong rings, which was a model.

**How it showed.** A cluster with 120 customers in wrong rings was upgraded, and published 60 windows without input. The last still had them.

**Cause.** The mending begins in the first pass after the upgrade, and a window without input gets a pass only if the job's last pass has asked for one. That of 0.7.0 had not.

**Fix.** The coordinator that stores a job's new shape also sets the latest commit's request for a pass, as a backup does. It is in the same write, so no failure loses it. A pass at every change of coordinator would have needed no stored request, but would cost each failover of an idle cluster a pass.

**Test.** `GainedStoresTest`. It replaces `MendingTest.aClusterThatGetsNoInput…`, which had no coordinator and no upgrade for one to notice. `SpoiledBackupIT.soAreThoseOfAnUpgraded…` checks the rings, on a folder that 0.7.0 wrote.

**Cost.** One pass, for any job that declares `Finish.WAKE` and gains a store.
