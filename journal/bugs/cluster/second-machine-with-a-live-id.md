# A second machine could start under a running node's id, and vote

**Found by** the tester of the operator's tools (a model), from the code. Shown by the fixer of storage (a model).

**How it showed.** A second process got node 2's `--id` and `--nodes`, and an empty disk. Bound to another address, it copied the metadata and ran ZooKeeper for 3 s, until that failed to listen. Under the id of a node
that does not vote, it ran on. On a second machine with `--bind 0.0.0.0` it ran on too. When nodes 1 and 2 of three were then paused, node 0 and the twin elected a leader and stored two new terms.

**Could it lose data?** Yes. Those writes were confirmed, and only one of the three true voters had them. I did not go on to make the other two erase them.

**Cause.** Peers take a caller's word for its id. Nothing tied a process to its address in the list.

**Fix.** Before it votes, stores or works, a node calls its own address and must meet its own process there, which it knows by a random number. Otherwise it waits, and logs what to check. It also waits while the true node is down.

**Dropped.** Comparing `--bind` with the list says nothing about `0.0.0.0`, and would refuse a node behind a proxy. Exiting would strand a node whose name does not point to it yet.

**Test.** `ForeignDirectoryTest.aSecondMachine…`.

**Cost.** One call at each start. A node must now reach itself at that address. I thought that it always had to, [wrongly](own-name-on-loopback.md).

**What is left.** A clone whose own `/etc/hosts` gives the node's name to the clone does reach itself. A list of IP addresses has no such gap.
