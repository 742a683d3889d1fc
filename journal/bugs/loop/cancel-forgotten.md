# cancel-forgotten

**Found by** the reader of the project's records (a model). The docs admitted it.

**How it showed.** After `windlass cancel`, a kill of the coordinator started the cancelled loop again.

**Cause.** The cancel was a field of the coordinator's planner.

**Fix.** It is in the control record, and the call returns once that is written. It names the job's build. The docs say to mend a job by a restart with another jar, and with a plain flag that job would have stayed stopped.

**Test.** `FailingJobTest.aCancelOutlastsItsCoordinator`.

**Cost.** A restart with the same jar now needs `windlass resume`. A coordinator of 0.3.0 drops the field.
