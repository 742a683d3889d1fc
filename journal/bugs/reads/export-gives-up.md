# Exports failed on a healthy cluster while it ran windows

**Found by.** The tester of limits and guards (a model).

**How it showed.** Under load `windlass labels --format parquet` exited with 1 and no bytes, and the tries that it had given up kept the node's memory for exports.

**Cause.** A node makes exports give way to windows, for up to 19 s at a time. The client gave them the 4 s of silence that is meant for batches.

**Fix.** When an export has been silent for 4 s, the client asks that node's `/health`, and goes on waiting if it answers, for up to 10 minutes of silence. A long time-out alone was rejected, since a paused node would then cost all of it.

**Test.** `WindlassClientTest.anExportWaitsWhileItsNodeAnswersOtherCalls`, beside `aCutOrStalledExportNeverLooksWhole`.

**Cost.** An export from a paused node fails after 8 s instead of 4. Behind a load balancer another node may answer for it, and then it takes the 10 minutes.
