# A backup during an upgrade lacked the job's parameters

**Found by** the tester of the stored settings, before their release.

**How it showed.** A backup through the first upgraded node had no `--param`, and the restored PageRank gave other ranks.

**Cause.** Parameters are stored once the nodes have told theirs, and those of 0.5.0 tell none.

**Fix.** While a node of 0.5.0 runs, a backup has the serving node's parameters, as in that release. If the last such nodes are down just then, it still lacks them.

**Test.** `NodeSettingsTest.aBackupBesideNodesOfRelease050HasThisNodesParameters`.
