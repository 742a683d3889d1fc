# A backup forgot the former names of a job's columns

**Found by** the tester of the operator's tools (a model), from the code.

**How it showed.** The docs say that no name used since 0.4.0 may move to another column. A restore checked only the names of the job that was running at the backup, and the new cluster
then forgot those too. So a jar that the old cluster refused could start on the new one, and read a column under the wrong name.

**Cause.** The description took its columns from the running job, and not from the cluster's record. A restore stored nothing.

**Fix.** A backup holds the whole record, and a restore adds it to the new cluster's. The format is the same.

**What failed.** I first put the record among the services that only the components job has, so every other job's backup got a 501. `FaultyJobIT` caught that.

**Test.** `FaultyJobIT.aColumnsFormerNameOutlasts…`.

**Cost.** None that I know of.
