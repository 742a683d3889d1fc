# A slip could not be taken back on a node with `--for-backup`

**Found by** the tester of the operator's tools (a model). [An earlier fix](upgrade-drops-parameters-of-a-backup.md) had caused it.

**How it showed.** A restored cluster kept `--for-backup` among its options, and had ended the backup's expiry. Node 0 was started with the old `--expire` by mistake, and then again without it. The mistake stayed in force.
The same slip on the other node then stored the rule, and links expired.

**Cause.** A node that is upgraded from 0.5.0 proposes its backup's parameters, and keeps doing so until all nodes agree. It knew such a proposal only by its value, so it kept any proposal that equalled the backup's, even in a cluster
that was never upgraded.

**Fix.** The stored proposal says whether it was made during the upgrade, and only those are kept. To drop them all when the upgrade ends would have been simpler, but restarts would then silently lose a parameter on which the upgraded
nodes still differ.

**Tests.** `NodeSettingsTest.aSlipIsTakenBackThoughTheBackupHasTheSameValue` failed before, for a new cluster and an upgraded one. `thoseOnWhichTheUpgradedNodesDifferOutlastARestart` guards what has to stay.
