# Which cluster a disk belongs to

## The problem

The boot gate compares positions, and copies the longest history. Positions order only the histories of one cluster, and a cluster
was known by a hash of its voters' addresses. One voter on a directory from an earlier cluster at the same addresses therefore had
"the longest history", and four good voters replaced theirs with it. The bookies did check a random name, but only afterwards.

## Where the identity comes from

The first plan was a new record, with a migration that draws it for existing clusters. That leaves the first start after the upgrade
unprotected, and needs agreement among voters before the gate has been passed. But every release has drawn a UUID for the catalog of
ledgers, and every directory that has served has it in a file's name. Using that one needs no migration at all.

One trap: a log may hold an identity that was proposed and never committed, if power failed in a cluster's first moment. Believing it would
brand a good voter as foreign. A history proves its identity only once it shows that a ledger has been created. Any other history that
lacks the cluster's identity holds nothing of worth, and counts as an empty disk.

## The other ways in

Asking where else a node believes a peer found four more paths, none through the gate's copy.

- **The list of nodes** spreads by version alone. A foreign directory's list could have retired good nodes. `windlass cluster` read the same files.
- **ZooKeeper's election** knows only addresses. An old process that was paused, and wakes among new voters, can win it and send its state
  to all. Server ids cannot carry an identity that is drawn after the first election, so the follower checks the state that it receives.
- **Sessions.** An old node that reached the new voters would find none of its ledgers in the catalog, and delete them all.
- **The engine's frames.**

Bookies' connections carry no identity, since the protocol is BookKeeper's. A bookie takes a writer's entries only after the catalog
has confirmed the ledger, and ledger ids are random, so a foreign bookie looks like an empty disk for the second or so until it stops.

## Who stops

Stopping at the first voter that serves another cluster was simplest. But a single node started by mistake on a dead voter's port would
then stop a whole cluster. A node stops only if a majority of its voters name one other cluster.

Counting a foreign voter as an empty disk would let three voters start without it. It would hold only while that process happened to be
answering, so it counts as down instead.

## One leftover directory among empty ones

At first, empty voters took the only identity that they heard of. A cluster that was meant to be new, with one directory left over, then
resumed the old catalog without its ledgers. It sealed the open ones as empty, in the only copy of the metadata, and reported
"Ledger ... has lost its entries" for ever. Volumes that are not mounted look the same. An identity is committed on a majority, so
if a majority is empty, either the directory is out of place or writes may be gone, and the voters now refuse to start. The price is that
a large cluster which loses three of its five voters' disks at once needs an operator. Voters that have just been added are empty by right, so
the rule does not hold once the voters have been changed.

In the first version every voter stopped on that verdict, and a test timed out now and then. The verdict needs the answers of all
three, so the first voter to stop took it away from the others, which then waited for "no answer" without naming the cause. Now only a
voter that has the metadata stops. The empty ones stay to be counted, and wait for it to come back. Without that wait, four empty
voters of five would be enough to begin a new cluster as soon as it had gone.

## Not built: keeping the history that is replaced

A saved copy of each replaced history would cover one more case, a clone of the cluster that has run on with the same identity. It would not
save the data, though: once the nodes start on the clone's catalog, their bookies delete the ledgers that it does not list.
