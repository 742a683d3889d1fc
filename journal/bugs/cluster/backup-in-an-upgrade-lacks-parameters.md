# A backup during an upgrade lacked the job's parameters

**Found by** the tester of the stored settings, before their release.

**How it showed.** A backup through the first upgraded node had no `--param`, and the restored PageRank gave other ranks.

**Cause.** Parameters are stored once the nodes have told theirs, and those of 0.5.0 tell none.

**Fix.** Until all nodes are upgraded, a backup has the serving node's parameters, as in 0.5.0, but no shorter expiry than another upgraded node was given.
The first fix went by the releases in the status, which has none for a node that is down. The record of settings now notes which nodes have been upgraded.

**Tests.** `NodeSettingsTest.aBackupBesideNodesOfRelease050HasThisNodesParameters` and `soHasOneWhileAllThoseNodesAreDown…`.
