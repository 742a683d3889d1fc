# A restore refused another `--expire`

**Found by** the tester of the operator's tools in 0.7.0, which was a model.

**How it showed.** `--for-backup DIR --expire '*=90d'`, the natural step after too short an age, was refused for its "set of parameters".

**Cause.** The three options of expiry are parameters of the job, and the restore compared all of those.

**Fix.** For a built-in job they are left out of the comparison. The nodes' options then win, as for `--keep`.

**Test.** `SameRingsAfterRestoreIT.anExpiryThatTheNodesWereGiven…`.

**Cost.** None.
