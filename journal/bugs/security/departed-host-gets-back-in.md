# A host that had left got back in, in three ways

**Found by** the second tester of the operator's tools (a model). The fourth point is from the review of the documents.

**How it showed.** A replaced host's certificate was taken on the internal ports if it resumed a TLS session, if the cluster had been restored from a backup, or if `--http-host` had put a member's
name on it. On Kubernetes, each pod could also read every other node's key.

**Cause.** Only the trust manager checked, and a resumed handshake does not call it. It asked a list of hosts that had left, which a new cluster lacks and which forgets past 2,000.
And it let any name on the certificate speak for it.

**Fix.** The trust manager invalidates each caller's session during the handshake, so the JDK issues no ticket. That covers ZooKeeper's ports too, where we have no hook after the handshake, and a certificate
that has expired since. Only a certificate's first name counts, and that host must have a node or an announced one. A pod mounts only its own entry of the Secret.

Carrying the departed hosts in the backup was the first plan. It would have missed those that left after the backup, and the original's other machines. Admitting only members
[had been dropped](departed-node-keeps-access.md), because a node with an old list must hear newcomers. That needs one exception only: until a process has the voters' list, its boot gate takes a list from a host that it has never heard of.

**Test.** `DepartedNodeIT`. No Kubernetes has run the changed mount.

**Cost.** Every connection between nodes makes a full handshake. A new host must be announced before its node can read the metadata.

**Since then** [signed changes of the voters](../../decisions/security/signed-changes-of-voters.md) have closed that exception.
