# A bookie took entries that were meant for another

**How it showed.** Two of five nodes restarted, one at the other's old address, as pods do. The JDK keeps a name's address for 30 s, and a connection that is made
meanwhile lasts. 14 of 150 acknowledged links were then on two disks, with `fully_replicated` true. With four nodes swapped, one later crash stopped publishing,
because the listed nodes had nothing of a ledger. Had they held its start, their denials would have sealed it short.

**Cause.** The engine's port and the boot gate begin with a greeting that names the receiver. BookKeeper's port had none, and TLS takes any member.

**The whole kind.** Each port was asked what a wrong address would do.

| Port | Before | Now |
|---|---|---|
| Engine, boot gate | The receiver checks its id and cluster. | The same. |
| Bookie | Nothing. | A greeting, which the receiver checks before it reads a request. |
| Election | The caller counted the votes that came back as those of the voter that it meant. That is safe, since a leader still needs a true quorum of followers, but it can keep a voter out. | A greeting. |
| Quorum, ZooKeeper's clients | A follower names itself, any voter may serve, and both check the cluster. | The same. |

The first plan had the bookie answer with a greeting of its own, and the client hold its requests until then. That adds a round trip to every failover, and proves no more:
a bookie that has checked the greeting is the right one, and nothing else answers in BookKeeper's protocol. With our handlers at the head of the server's pipeline,
TLS can begin at the first byte too, so BookKeeper's request to start TLS, its plug-in for authentication and our handler that held writes back all went.

**Ledgers that are astray already.** The check after a start fetches what a node lacks, but only from the listed nodes, and it seals first. So the upgrade itself would have
cut such ledgers short. Options:

| Option | Why not, or why |
|---|---|
| A seal of an old ledger asks every node | 1,000 nodes with thousands of open ledgers make millions of requests, and a connection between every pair. |
| A holder adds itself to the record as a witness | Readers, repair and the seal rule would all need to know of witnesses, for good. |
| **A holder returns the entries to the listed nodes** | Each store is read once, and nothing else changes. Seals must wait for it. |

New records carry a note, so only old ledgers wait, and only until every node has noted in the catalog that it has returned the entries of open ledgers.
One node may stay away after 20 s. That loses an entry only if all three of its connections had led to that one node.
A ledger that an earlier release has sealed short cannot be mended, since windows were published without its end. The holder logs an error if its copy proves that.

**The same cure for swapped stores.** A store of 0.3.0 names no node, and could be taken by the wrong one at the upgrade. One swap was harmless, but with all three
copies of a ledger out of place, it could never be sealed. A test showed that. All of such a store's entries are strays, so they are now returned, and the known issue is gone.
The import of stores from before 0.3.0 kept only the node's own ledgers, and now keeps all that the catalog has.

**Tests.** `WrongAddressTest`, `ElectionGreetingTest` and `ForgetfulDisksTest.storesThatWereSwapped…` all failed before.
