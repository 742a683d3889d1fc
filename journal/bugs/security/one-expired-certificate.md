# One node's expired certificate ended every client, and shut healthy nodes out

**Found by** the tester of the operator's tools (a model).

**How it showed.** One of four certificates expired while its node ran. `ingest` and `backup` ended at their first call to that node, which the client had adopted by itself. Nodes that were restarted afterwards
were excluded for not reaching it, once all three.

**Cause.** The client gave up on any certificate that it did not trust. And the node kept its old connections, so it stayed a member, and the coordinator blames a newcomer before a member.

**Fix.** The client [passes over](../client/client-goes-on-in-another-cluster.md) a listed node that it does not trust. A node ends when its certificate does, which makes this an ordinary stop. It exits with 75,
so a node whose folder was renewed but that was never restarted mends itself. I left the order of blame alone: it keeps one bad newcomer from ousting sound members.

**Test.** `ExpiringCertificateIT.aNodeEndsWhenItsCertificateDoes`, which failed before.

The report's script still fails, since its `nodes restart` rightly waits for the expired node, which it never renews. A second reader agreed, and with that node renewed the script's steps all succeed.

**Cost.** If all certificates expire together, the nodes end, some after a minute's wait for a handover. Before, they ran on until their next restart, though no new client could connect. A node whose clock is set past the expiry ends too.
