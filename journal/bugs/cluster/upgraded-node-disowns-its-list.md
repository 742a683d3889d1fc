# A node exited at its upgrade if another had been replaced during that upgrade

**Found by** the tester of the fixes to storage (a model), from the code, and shown on three real nodes.

**How it showed.** Two of three nodes ran 0.4.0, and one of them was replaced. The third then exited with 78 at its first start with 0.4.0, and at every later one.
It said that its directory was from a copy of the cluster. A retirement does the same, to every node that still runs 0.3.0 then.

**Cause.** Two fixes met. One added the former hosts to the list of nodes. [The other](list-of-a-copy-spreads.md) has a node leave if its list is not the one that the voters have
stored under that version. 0.3.0 passes over the new field, and saves the list without it.

The first try passed. Its coordinator still ran 0.3.0, so the voters' list lacked the field too.

**Fix.** Two lists agree if all else is equal, and the node then takes the voters' former hosts. The coordinator compared a newcomer's list in the same way, so a
step would never have begun for a newcomer that ran 0.3.0, or that had the list from such a node.

**Test.** `ForeignDirectoryTest.aListThatAnEarlierReleaseSaved…`.

**Left.** A node that has the list from a peer of 0.3.0 may lack the former hosts until its next start or the next step.

**Cost.** None.
