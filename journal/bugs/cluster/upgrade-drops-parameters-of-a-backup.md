# An upgrade dropped the parameters that came from `--for-backup`

**Found by** the tester of the operator's tools (a model). Storing the settings had caused it.

**How it showed.** A node of 0.5.0 ran with `--for-backup`, and so with the backup's `--expire`. With this release and the same command line, nothing expired any more.

**Cause.** 0.5.0 read the backup at every start. Now only a new cluster did, and an upgrade waits for the nodes to tell their parameters.

**Fix.** At a node's first start in a cluster of an earlier release, the backup's parameters count as its options. They stay so through restarts until all nodes have agreed. Reading them at every start would have been simpler,
but would bring back an expiry that the operator had turned off.

My first version took any start on a disk without the settings for the first. The tester of that fix replaced all disks in turn, and so brought such an expiry back. The voters now remember which nodes have been upgraded.

A later tester of the operator's tools gave each node `--expire` for its first start only, as the changelog allows. One restarted before the last was upgraded, which withdrew its proposal, so nothing expired any more.
During an upgrade a node now keeps the parameters that it has proposed.

**Tests.** `NodeSettingsTest.anUpgradeKeepsTheParametersThatCameFromABackup…` and `aParameterOfANodesFirstStart…`.
